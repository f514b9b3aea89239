// The keys that validators and banks have had, by term (protocol §3).

import { ensure, TallylineError } from "../error.js";
import type { Hex } from "./codec.js";

/** What a validator signs names it as its index plus 65,536 times its term. It counts once, by its index. */
export const indexOf = (signer: number): number => signer % 65_536;
export const termOf = (signer: number): number => signer >>> 16;

interface Term {
  key: Hex;
  /** Who held the seat: its name, and the term in which it took it. */
  holder: { name: string; since: number };
  /** The earlier keys gave no yes to a payment that was issued at this time or later. */
  from?: bigint;
}

export class Keyring {
  /** Called when a proof or an allowance names a key that is not known. That check fails, and its error's `learning` is what this returns. */
  onUnknownTerm: (() => Promise<void>) | undefined;
  readonly #validators: Term[][];
  readonly #banks = new Map<number, Map<number, Hex>>();
  #hasRetirements = false;

  constructor(
    validators: readonly { key: Hex; name: string }[],
    private readonly founding: ReadonlySet<Hex>,
    private readonly liars: number,
  ) {
    this.#validators = validators.map(({ key, name }) => [{ key, holder: { name, since: 0 } }]);
  }

  /** Whether a founding validator or bank has this key in the network file. */
  isFounding(key: Hex): boolean {
    return this.founding.has(key);
  }

  /** A validator's keys, from term 0 on. */
  termsOf(validator: number): readonly Readonly<Term>[] {
    return (Number.isInteger(validator) && this.#validators[validator]) || [];
  }

  ofSigner(signer: number): Hex {
    const terms = this.termsOf(indexOf(signer));
    ensure(terms.length > 0, "unknown_validator", `validator ${indexOf(signer)} is not in the network`);
    return terms[termOf(signer)]?.key ?? this.miss(`validator ${indexOf(signer)}`);
  }

  /** A bank's key after its first. */
  ofBank(bank: number, term: number): Hex | undefined {
    return this.#banks.get(bank)?.get(term);
  }

  laterOfBank(bank: number): Hex[] {
    return [...(this.#banks.get(bank)?.values() ?? [])];
  }

  miss(owner: string): never {
    throw new TallylineError(
      "unknown_term",
      `${owner} is not known to have such a key; \`learnAmendments\` fetches new ones`,
      true,
      { learning: this.onUnknownTerm?.() },
    );
  }

  /** Refuses the yeses for a payment of this date if more than β are by keys that were retired by then. */
  checkRetirements(issuedAt: bigint, yeses: () => { validator: number }[]): void {
    if (!this.#hasRetirements) return;
    const isRetired = (signer: number) =>
      this.termsOf(indexOf(signer)).some(
        ({ from }, term) => term > termOf(signer) && from !== undefined && from <= issuedAt,
      );
    const retired = new Set(
      yeses()
        .map(({ validator }) => validator)
        .filter(isRetired)
        .map(indexOf),
    );
    ensure(
      retired.size <= this.liars,
      "retired_keys",
      "too many votes are by keys that were retired before the payment was issued",
    );
  }

  /** This and the next two methods each take in what a verified amendment says. */
  addValidatorKey(validator: number, term: number, key: Hex, newcomer: string): void {
    const [terms, before] = [this.#validators[validator], this.termsOf(validator).at(-1)];
    if (before && terms?.length === term)
      terms.push({ key, holder: newcomer ? { name: newcomer, since: term } : before.holder });
  }

  addRetirement(validator: number, term: number, from: bigint): void {
    const held = this.#validators[validator]?.[term];
    if (held) held.from ??= from;
    this.#hasRetirements = true;
  }

  addBankKey(bank: number, term: number, key: Hex): void {
    this.#banks.set(bank, new Map(this.#banks.get(bank)).set(term, key));
  }
}
