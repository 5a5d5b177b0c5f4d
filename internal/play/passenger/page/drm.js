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

export const drmSettings = () => ({
  emeEnabled: true,
  drmSystems: { "com.widevine.alpha": { licenseUrl }, "org.w3.clearkey": { licenseUrl, generateRequest } },
});
