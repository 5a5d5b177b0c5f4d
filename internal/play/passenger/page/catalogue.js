// Sorts and searches the tablet's list of titles.

// Letters that Unicode does not take for a plain one with an accent.
const plainLetters = { ß: "ss", æ: "ae", œ: "oe", ø: "o", ł: "l", đ: "d", ı: "i", ς: "σ" };

// Leaves out what a passenger won't type: case, accents and apostrophes.
const fold = (text) =>
  text.normalize("NFKD").toLowerCase().replace(/[\u0300-\u036f'’]/g, "").replace(/[ßæœøłđıς]/g, (letter) => plainLetters[letter]);
const wordsOf = (text) => fold(text).split(/[^\p{L}\p{M}\p{N}]+/u).filter(Boolean);
// Finds letters from the start of a title's word on, however the title divides them: "spiderman" in "Spider-Man".
const patternOf = (letters) => ` ${[...letters].join(" ?")}`;

const collator = new Intl.Collator(undefined, { numeric: true });
const comparisons = {
  popular: () => 0, // as the list comes
  newest: (a, b) => b.published - a.published,
  name: (a, b) => collator.compare(a.name, b.name),
};

const searchable = (name) => ` ${wordsOf(name).join(" ")} `;

const inEpisodeOrder = (a, b) => (a.season ?? 0) - (b.season ?? 0) || (a.episode ?? 0) - (b.episode ?? 0) || (a.name < b.name ? -1 : 1);

// A series looks as the first of its episodes that has a card.
function seriesOf(name, episodes) {
  episodes.sort(inEpisodeOrder);
  const most = (key) => episodes.reduce((largest, episode) => Math.max(largest, episode[key] ?? 0), 0);
  const words = searchable(name) + episodes.map((episode) => episode.words.slice(1)).join("");
  return { name, episodes, words, published: most("published"), age: most("age"), card: episodes.find(({ card }) => card)?.card };
}

export class Catalogue {
  #titles;
  // The films and the series, each series in the place of its most popular episode.
  #shelf;
  #sorted = {};

  constructor(titles) {
    this.#titles = new Map();
    const episodes = new Map();
    const firsts = [];
    for (const listed of titles) {
      const title = { ...listed, published: Date.parse(listed.published), words: searchable(listed.name) };
      this.#titles.set(title.name, title);
      if (!episodes.has(title.series)) firsts.push(title);
      if (title.series && !episodes.has(title.series)) episodes.set(title.series, []);
      episodes.get(title.series)?.push(title);
    }
    this.#shelf = firsts.map((title) => (title.series ? seriesOf(title.series, episodes.get(title.series)) : title));
  }

  get(name) {
    return this.#titles.get(name);
  }

  // Gives this list's form of a film or series from an earlier one.
  again({ name, episodes }) {
    return episodes ? this.#series(name) : this.get(name);
  }

  // The title itself need no longer be listed.
  episodeAfter(title) {
    return this.#series(title.series)?.episodes.find((episode) => episode.name !== title.name && inEpisodeOrder(title, episode) < 0);
  }

  #series(name) {
    return this.#shelf.find((entry) => entry.episodes && entry.name === name);
  }

  // Gives the titles that have every word of the query: first that very title, then those that begin
  // with it, then those with words that begin with its words.
  find(query, order) {
    const titles = (this.#sorted[order] ??= [...this.#shelf].sort(comparisons[order]));
    const words = wordsOf(query);
    if (words.length === 0) return titles.filter((title) => title.name.includes(query.trim()));
    const phrase = patternOf(words.join(""));
    const [whole, opening] = [new RegExp(`^${phrase} $`), new RegExp(`^${phrase}`)];
    const starts = words.map((word) => new RegExp(patternOf(word)));
    const tiers = [
      (title) => whole.test(title.words),
      (title) => opening.test(title.words),
      (title) => starts.every((start) => start.test(title.words)),
      () => true,
    ];
    const found = tiers.map(() => []);
    for (const title of titles) {
      const hasAll = words.every((word, i) => title.words.includes(word) || starts[i].test(title.words));
      if (hasAll) found[tiers.findIndex((fits) => fits(title))].push(title);
    }
    return found.flat();
  }
}
