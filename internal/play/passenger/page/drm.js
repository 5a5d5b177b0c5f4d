// What hls.js needs for a title with DRM. The tablet passes each request on to the operator's licence server.

const keyIdBytes = 16;
const licenseUrl = new URL("licence", location).href;

// A ClearKey tag may hold the IDs of its keys. hls.js by itself asks only for those that the first init section
// names, and so never gets a sound's own key.
export function generateRequest(initDataType, initData, { decryptdata }) {
  const ids = atob(decryptdata.uri.match(/^data:.*;base64,(.*)/)?.[1] ?? "");
  const holdsIds = ids.length > 0 && ids.length % keyIdBytes === 0 && !ids.includes("pssh");
  if (initData || !holdsIds) return { initDataType, initData };
  const base64url = (id) => btoa(id).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  const kids = ids.match(new RegExp(`.{${keyIdBytes}}`, "gs")).map(base64url);
  return { initDataType: "keyids", initData: new TextEncoder().encode(JSON.stringify({ kids })).buffer };
}

// Follows one player's requests for licences, to tell a key that is slow from one that is not coming.
export class Licences {
  #underWay = 0;
  #lastEnded = performance.now();
  #keyWasMissing = false;

  settings = {
    emeEnabled: true,
    drmSystems: { "com.widevine.alpha": { licenseUrl }, "org.w3.clearkey": { licenseUrl, generateRequest } },
    licenseXhrSetup: (request) => this.#follow(request),
  };

  #follow(request) {
    this.#underWay++;
    request.addEventListener("loadend", () => {
      this.#underWay--;
      this.#lastEnded = performance.now();
    });
  }

  noteMissingKey() {
    this.#keyWasMissing = true;
  }

  // Gives whether the browser has lacked a key, and no licence has been on its way for so many milliseconds.
  isMissingKeyFor(time) {
    return this.#keyWasMissing && this.#underWay === 0 && performance.now() - this.#lastEnded > time;
  }
}
