// What the page tells a passenger. While a message is `waiting`, the page goes on trying by itself.

import { ownName, tr } from "./language.js";

export const messages = {
  starting: { waiting: true, heading: tr("Starting your film") },
  slowStart: { waiting: true, heading: tr("Starting your film"), advice: tr("The connection is slow here, so this is taking longer than usual.") },
  loading: { waiting: true, heading: tr("Loading") },
  connection: {
    waiting: true,
    heading: tr("There is no connection just now"),
    advice: tr("This can happen in a tunnel or between stops. Your film will start by itself as soon as the connection is back."),
  },
  cap: {
    waiting: true,
    heading: tr("This tablet has used its mobile data for the month"),
    advice: tr("Your film will start by itself as soon as there is roadside Wi-Fi."),
  },
  full: {
    waiting: true,
    heading: tr("Too many passengers are watching just now"),
    advice: tr("Your film will start by itself as soon as there is room."),
  },
  stalled: { waiting: true, heading: tr("Waiting for a connection"), advice: tr("Your film will carry on from here by itself.") },
  gone: { heading: tr("This film is no longer available"), advice: tr("Sorry about that. Please choose another.") },
  unreleased: { heading: tr("This film is not available yet"), advice: tr("Please choose another for now.") },
  age: { heading: tr("This film is not shown on this tablet"), advice: tr("It has an age limit. Please choose another.") },
  tablet: { heading: tr("This tablet can't play films at the moment"), advice: tr("Please tell a member of staff.") },
  unplayable: { heading: tr("This film can't be played on this tablet"), advice: tr("Sorry about that. Please choose another.") },
  noList: { waiting: true, heading: tr("There is no connection just now"), advice: tr("The films will appear here as soon as it is back.") },
  noFilms: { heading: tr("There are no films yet"), advice: tr("Please look again later.") },
  noMatch: { heading: tr("No film has that in its title"), advice: tr("Check the spelling, or try fewer words.") },
};

export const asides = { noSubtitles: tr("The subtitles can't be fetched just now.") };

export const films = (count) => (count === 1 ? tr("1 film") : tr("{count} films", { count }));
export const filmsFound = (count) => (count === 1 ? tr("1 film found") : tr("{count} films found", { count }));
export const timeLeft = (seconds) => tr("{time} left", { time: length(seconds) });
const episodeCount = (count) => (count === 1 ? tr("1 episode") : tr("{count} episodes", { count }));

// Gives a title's length, or a series', and its age.
export const facts = ({ episodes, seconds, age }) =>
  [episodes ? episodeCount(episodes.length) : length(seconds), age > 0 && tr("{age}+", { age })].filter(Boolean).join(" · ");

export const position = ({ season, episode }) =>
  [season && tr("Season {season}", { season: String(season) }), episode && tr("Episode {episode}", { episode })].filter(Boolean).join(" · ");

export function length(seconds) {
  const minutes = Math.max(1, Math.round(seconds / 60));
  const hours = Math.floor(minutes / 60);
  return [hours && tr("{hours} h", { hours }), minutes % 60 && tr("{minutes} min", { minutes: minutes % 60 })].filter(Boolean).join(" ");
}

export function clock(seconds) {
  const twoDigits = (n) => String(Math.floor(n)).padStart(2, "0");
  const minutes = Math.floor(seconds / 60);
  const lead = minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${twoDigits(minutes % 60)}`;
  return `${lead}:${twoDigits(seconds % 60)}`;
}

export const isCommentary = (track) => Boolean(track.characteristics?.includes("public.auxiliary-content"));

// A track goes by its language. Its publisher's name for it is added where that alone is not clear.
export const trackName = (track, tracks) => (track.forced ? tr("{language}, signs only", { language: plainName(track, tracks) }) : plainName(track, tracks));

function plainName(track, tracks) {
  const language = ownName(track.lang);
  if (!language) return track.name;
  const shared = tracks.some((other) => other !== track && other.lang === track.lang);
  return (shared || isCommentary(track)) && track.name !== language ? `${language} (${track.name})` : language;
}
