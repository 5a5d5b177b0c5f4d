// What the page tells a passenger. While a message is `waiting`, the page goes on trying by itself.

export const messages = {
  starting: { waiting: true, heading: "Starting your film" },
  slowStart: { waiting: true, heading: "Starting your film", advice: "The connection is slow here, so this is taking longer than usual." },
  loading: { waiting: true, heading: "Loading" },
  connection: {
    waiting: true,
    heading: "There is no connection just now",
    advice: "This can happen in a tunnel or between stops. Your film will start by itself as soon as the connection is back.",
  },
  cap: {
    waiting: true,
    heading: "This tablet has used its mobile data for the month",
    advice: "Your film will start by itself as soon as there is roadside Wi-Fi.",
  },
  stalled: { waiting: true, heading: "Waiting for a connection", advice: "Your film will carry on from here by itself." },
  gone: { heading: "This film is no longer available", advice: "Sorry about that. Please choose another." },
  unreleased: { heading: "This film is not available yet", advice: "Please choose another for now." },
  tablet: { heading: "This tablet can't play films at the moment", advice: "Please tell a member of staff." },
  unplayable: { heading: "This film can't be played on this tablet", advice: "Sorry about that. Please choose another." },
  noList: { waiting: true, heading: "There is no connection just now", advice: "The films will appear here as soon as it is back." },
  noFilms: { heading: "There are no films yet", advice: "Please look again later." },
  noMatch: { heading: "No film has that in its title", advice: "Check the spelling, or try fewer words." },
};

export const asides = { noSubtitles: "The subtitles can't be fetched just now." };

export const films = (count) => `${count.toLocaleString("en")} ${count === 1 ? "film" : "films"}`;

export function length(seconds) {
  const minutes = Math.max(1, Math.round(seconds / 60));
  const hours = Math.floor(minutes / 60);
  return [hours && `${hours} h`, minutes % 60 && `${minutes % 60} min`].filter(Boolean).join(" ");
}

export function clock(seconds) {
  const twoDigits = (n) => String(Math.floor(n)).padStart(2, "0");
  const minutes = Math.floor(seconds / 60);
  const lead = minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${twoDigits(minutes % 60)}`;
  return `${lead}:${twoDigits(seconds % 60)}`;
}

// Names a language in itself, so that a visitor finds their own.
function ownName(language) {
  try {
    const name = new Intl.DisplayNames([language, "en"], { type: "language", fallback: "none" }).of(language);
    return name && name[0].toLocaleUpperCase(language) + name.slice(1);
  } catch {
    return undefined; // The playlist has no language, or a malformed one.
  }
}

// A track goes by its language. Its publisher's name for it is added where that alone is not clear.
export const trackName = (track, tracks) => plainName(track, tracks) + (track.forced ? ", signs only" : "");

function plainName(track, tracks) {
  const language = ownName(track.lang);
  if (!language) return track.name;
  const shared = tracks.some((other) => other !== track && other.lang === track.lang);
  return shared && track.name !== language ? `${language} (${track.name})` : language;
}
