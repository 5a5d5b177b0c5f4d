// What this device can show, so that the tablet fetches no more than that.

// The whole screen in its own pixels, since the film may be turned or go to full screen after it has been read ahead.
// A page that is zoomed out has more pixels than the screen seems to.
function size() {
  const { clientWidth, clientHeight } = document.documentElement;
  const sides = (...two) => two.sort((a, b) => b - a);
  const [whole, inner] = [sides(screen.width, screen.height), sides(clientWidth, clientHeight)];
  return whole.map((side, i) => Math.max(Math.round(Math.max(side, inner[i]) * devicePixelRatio), 1));
}

// By the tablet's names for them.
const codecs = {
  h264: "avc1.640028",
  hevc: "hvc1.1.6.L120.90",
  "hevc-10": "hvc1.2.4.L120.90",
  vp9: "vp09.00.40.08",
  "vp9-10": "vp09.02.40.10",
  av1: "av01.0.08M.08",
  "av1-10": "av01.0.08M.10",
};

// A browser calls any decoder smooth until it has seen it drop frames. So where H.264 has hardware, the others must too.
async function probe() {
  const [width, height] = size();
  const video = { width: Math.min(width, 1920), height: Math.min(height, 1080), bitrate: 6e6, framerate: 30 };
  const ask = (codec) => navigator.mediaCapabilities.decodingInfo({ type: "media-source", video: { ...video, contentType: `video/mp4; codecs="${codec}"` } });
  const answers = await Promise.all(Object.values(codecs).map(ask));
  const [h264] = answers;
  const isGood = (own) => own.supported && (own === h264 || (own.smooth && (own.powerEfficient || !h264.powerEfficient)));
  return Object.keys(codecs).filter((_, i) => isGood(answers[i]));
}

// In milliseconds. Without an answer, hls.js chooses the codec.
const patience = 2000;
let good = Promise.race([probe().catch(() => []), new Promise((go) => setTimeout(go, patience, []))]);
let doubted = false;

// Keeps to H.264 after another decoder has failed, and reports whether that is new.
export function doubt(codec = "avc") {
  if (doubted || codec.startsWith("avc")) return false;
  good = ["h264"];
  return (doubted = true);
}

// The query by which the tablet is told.
export const abilities = async () => `screen=${size().join("x")}&codecs=${await good}`;
