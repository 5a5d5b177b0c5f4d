// Sorts and searches the tablet's list of titles.

// Letters that Unicode does not take for a plain one with an accent.
const plainLetters = { ß: "ss", æ: "ae", œ: "oe", ø: "o", ł: "l", đ: "d", ı: "i", ς: "σ" };

// Leaves out what a passenger won't type: case, accents and apostrophes.
const fold = (text) =>
  text.normalize("NFKD").toLowerCase().replace(/[\u0300-\u036f'’]/g, "").replace(/[ßæœøłđıς]/g, (letter) => plainLetters[letter]);
const wordsOf = (text) => fold(text).split(/[^\p{L}\p{M}\p{N}]+/u).filter(Boolean);

const collator = new Intl.Collator(undefined, { numeric: true });
const comparisons = {
  popular: () => 0, // as the list comes
  newest: (a, b) => b.published - a.published,
  name: (a, b) => collator.compare(a.name, b.name),
};

export class Catalogue {
  #titles;
  #sorted = {};

  constructor(titles) {
    this.#titles = new Map();
    for (const { name, seconds, published } of titles) {
      this.#titles.set(name, { name, seconds, published: Date.parse(published), words: ` ${wordsOf(name).join(" ")} ` });
    }
  }

  get(name) {
    return this.#titles.get(name);
  }

  // Gives the titles that have every word of the query: first that very title, then those that begin
  // with it, then those with words that begin with its words.
  find(query, order) {
    const titles = (this.#sorted[order] ??= [...this.#titles.values()].sort(comparisons[order]));
    const words = wordsOf(query);
    if (words.length === 0) return titles.filter((title) => title.name.includes(query.trim()));
    const phrase = ` ${words.join(" ")}`;
    const tiers = [
      (title) => title.words === `${phrase} `,
      (title) => title.words.startsWith(phrase),
      (title) => words.every((word) => title.words.includes(` ${word}`)),
      () => true,
    ];
    const found = tiers.map(() => []);
    for (const title of titles) {
      if (words.every((word) => title.words.includes(word))) found[tiers.findIndex((fits) => fits(title))].push(title);
    }
    return found.flat();
  }
}
