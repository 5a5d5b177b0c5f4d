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
