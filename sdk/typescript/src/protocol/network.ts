// The network file (protocol §3): the one thing that a client takes on trust.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { parse } from "smol-toml";
import { ensure, TallylineError } from "../error.js";
import { isALimit, MAX_BANKS, type SignedAmendment, topicOf, verifyAmendment } from "./amendment.js";
import { Quorum } from "./bounds.js";
import { bytes, type Hex, hash, list, mapped, struct, u16, u64 } from "./codec.js";
import { Keyring } from "./keyring.js";
import { digest, isWeak } from "./signature.js";

export interface Member {
  name: string;
  key: Hex;
  http?: string;
}

export interface Service {
  name: string;
  link_key: Hex;
  http: string;
}

export interface Currency {
  /** Its ISO 4217 code, such as `EUR`. */
  code: string;
  /** How many digits of an amount come after the decimal point. */
  decimals: number;
}

/** A network file, with the keys that it has in TOML. */
export interface NetworkFile {
  name: string;
  byzantine: number;
  omission: number;
  currency?: Currency;
  closed?: boolean;
  times?: { longest_deadline_s?: number; floor_age_s?: number };
  outflow?: { an_hour: number; banks?: { bank: number; an_hour: number }[] };
  validators: (Member & { link_key: Hex })[];
  banks: Member[];
  gateways?: Service[];
  archives?: Service[];
  delivery?: Service[];
  amendments?: SignedAmendment[];
}

const Membership = struct({
  name: bytes,
  byzantine: u16,
  omission: u16,
  validators: list(hash),
  banks: list(hash),
});

const WithDeadline = struct({ membership: Membership, seconds: u16 });
const limit = mapped(u64, Number, BigInt);
const WithOutflow = struct({
  rest: WithDeadline,
  an_hour: limit,
  banks: list(struct({ bank: u16, an_hour: limit })),
});
const AMENDMENT_FIELDS =
  `amendment signatures signature network version suspended key name http bank bank_key validator_key retirement
  node validator term replaces old_until link_key from role address outflow an_hour`.split(/\s+/);

export class Network {
  readonly id: Hex;
  readonly name: string;
  readonly quorum: Quorum;
  readonly currency: Currency;
  /** Whether payments are shown only to their parties and to members. */
  readonly isClosed: boolean;
  readonly validators: readonly Member[];
  /** The founding banks. `bank` also knows those that were added. */
  readonly banks: readonly Member[];
  /** No valid payment's deadline is more microseconds than this after its date. */
  readonly longestDeadline: bigint;
  readonly keys: Keyring;
  /** An amendment replaces these three lists. */
  gateways: readonly Service[];
  archives: readonly Service[];
  /** The nodes that bring receipts to tills. */
  delivery: readonly Service[];
  /** The newest of each topic, in an order in which they can be checked. */
  amendments: readonly SignedAmendment[] = [];
  readonly #amendments = new Map<string, SignedAmendment>();
  /** The URLs of the nodes that amendments have taken off the lists. */
  readonly #removed = new Set<string>();
  private readonly listeners = new Set<() => void>();

  constructor(file: NetworkFile) {
    const {
      name,
      byzantine,
      omission,
      validators,
      banks,
      gateways = [],
      archives = [],
      delivery = [],
      amendments = [],
    } = file;
    const shaped =
      typeof name === "string" &&
      [validators, banks, gateways, archives, delivery, amendments].every(Array.isArray);
    ensure(shaped, "malformed", "a network file has a name, validators and banks");
    const sized = validators.length <= 1024 && banks.length >= 1 && banks.length <= MAX_BANKS;
    ensure(sized, "size", "a network has at most 1,024 validators, and 1 to 16,384 banks");
    const { code, decimals } = file.currency ?? { code: "XTS", decimals: 2 };
    const known = /^[A-Z]{3}$/.test(code) && Number.isInteger(decimals) && decimals >= 0 && decimals <= 18;
    ensure(known, "currency", "a currency has a code of three capital letters, and at most 18 decimals");
    this.currency = { code, decimals };
    this.quorum = new Quorum(validators.length, byzantine, omission);
    this.name = name;
    this.isClosed = file.closed === true;
    this.validators = validators.map((member) => ({ ...member, key: keyOf(member?.key) }));
    this.banks = banks.map((member) => ({ ...member, key: keyOf(member?.key) }));
    this.gateways = gateways;
    this.archives = archives;
    this.delivery = delivery;

    const keys = {
      validators: this.validators.map(({ key }) => key),
      banks: this.banks.map(({ key }) => key),
    };
    const linkKeys = [...validators, ...gateways, ...archives, ...delivery].map((node) =>
      keyOf(node?.link_key),
    );
    const seen = new Set<Hex>();
    for (const key of [...keys.validators, ...keys.banks, ...linkKeys]) {
      ensure(!isWeak(key), "weak_key", `anyone can sign for the key ${key}`);
      ensure(!seen.has(key), "repeated_key", `the key ${key} appears more than once`);
      seen.add(key);
    }
    const seconds = file.times?.longest_deadline_s ?? 3600;
    ensure(
      Number.isInteger(seconds) && seconds >= 10 && seconds <= 3600,
      "times",
      "`longest_deadline_s` is from 10 to 3600",
    );
    this.longestDeadline = BigInt(seconds) * 1_000_000n;
    const membership = { name: utf8ToBytes(name), byzantine, omission, ...keys };
    const outflow = file.outflow && { banks: [], ...file.outflow };
    const isInOrder = (it: { bank: number; an_hour: number }, at: number) =>
      isALimit(it?.an_hour) && this.banks[it.bank] && it.bank > (outflow?.banks[at - 1]?.bank ?? -1);
    ensure(
      !outflow ||
        (isALimit(outflow.an_hour) && Array.isArray(outflow.banks) && outflow.banks.every(isInOrder)),
      "outflow",
      "each `an_hour` is from 1 to 2^53 - 1, and `banks` names founders in ascending order",
    );
    this.id = outflow
      ? digest("tl/network", WithOutflow, { rest: { membership, seconds }, ...outflow })
      : seconds === 3600
        ? digest("tl/network", Membership, membership)
        : digest("tl/network", WithDeadline, { membership, seconds });
    const founding = new Set([...keys.validators, ...keys.banks, ...linkKeys.slice(0, validators.length)]);
    this.keys = new Keyring(this.validators, founding, byzantine);
    for (const signed of amendments) this.amend(signed);
  }

  static fromToml(text: string): Network {
    try {
      return new Network(parse(text.replace(/^\ufeff/, "")) as unknown as NetworkFile);
    } catch (error) {
      if (error instanceof TallylineError) throw error;
      throw new TallylineError("malformed", `the network file is malformed: ${error}`);
    }
  }

  /** What a payment carries of the id. */
  get tag(): Hex {
    return this.id.slice(0, 8);
  }

  /** An amount as people write it, such as `12.50 EUR`. */
  format(amount: bigint): string {
    const { code, decimals } = this.currency;
    const digits = String(amount).padStart(decimals + 1, "0");
    return `${decimals > 0 ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits} ${code}`;
  }

  validatorKey(signer: number): Hex {
    return this.keys.ofSigner(signer);
  }

  bankKey(index: number, term: number): Hex {
    return term === 0
      ? this.bank(index).key
      : (this.keys.ofBank(index, term) ?? this.keys.miss(`bank ${index}`));
  }

  findBank(index: number): Member | undefined {
    const added = this.amendment(index)?.amendment;
    return (
      this.banks[index] ?? (added && { name: added.name, key: added.key, http: added.http ?? undefined })
    );
  }

  bank(index: number): Member {
    const bank = this.findBank(index);
    ensure(bank, "unknown_bank", `bank ${index} is not known to be in the network`);
    return bank;
  }

  /** Checks an amendment, and takes it in unless a later one is known. */
  amend(signed: SignedAmendment): void {
    verifyAmendment(this, signed);
    const topic = topicOf(signed.amendment);
    if (signed.amendment.version <= this.versionOf(topic)) return;
    // Only what was checked is kept. It goes last, since it may be signed by keys that came after the one that it replaces.
    this.#amendments.delete(topic);
    this.#amendments.set(topic, JSON.parse(JSON.stringify(signed, AMENDMENT_FIELDS)));
    this.amendments = [...this.#amendments.values()];
    const { validator_key, retirement, bank_key, node, key, name, http, suspended } = signed.amendment;
    if (validator_key) this.keys.addValidatorKey(validator_key.validator, validator_key.term, key, name);
    if (retirement) this.keys.addRetirement(retirement.validator, retirement.term, BigInt(retirement.from));
    if (bank_key) this.keys.addBankKey(bank_key.bank, bank_key.term, key);
    if (!node) return;
    const relist = (role: string, nodes: readonly Service[]) => [
      ...nodes.filter(({ link_key }) => keyOf(link_key) !== key),
      ...(role === node.role && !suspended ? [{ name, link_key: key, http: http ?? "" }] : []),
    ];
    const urls = () =>
      [...this.gateways, ...this.archives, ...this.delivery].map(({ http }) => trimUrl(http));
    for (const url of urls()) this.#removed.add(url);
    this.gateways = relist("gateway", this.gateways);
    this.archives = relist("archive", this.archives);
    this.delivery = relist("delivery", this.delivery);
    for (const url of urls()) this.#removed.delete(url);
    for (const listener of [...this.listeners]) listener();
  }

  /** Calls `listener` after each amendment that lists or removes a node, until the signal aborts. */
  onRelisting(listener: () => void, signal: AbortSignal): void {
    if (!signal.aborted) this.listeners.add(listener);
    signal.addEventListener("abort", () => this.listeners.delete(listener));
  }

  /** Whether a node was listed here with this base URL, and is no longer. */
  hasRemoved(url: string): boolean {
    return this.#removed.has(trimUrl(url));
  }

  /** The newest amendment that is known here of a bank, or of another topic. */
  amendment(topic: number | string): SignedAmendment | undefined {
    return this.#amendments.get(String(topic));
  }

  versionOf(topic: number | string): number {
    return this.amendment(topic)?.amendment.version ?? 0;
  }

  /** Why validators refuse payments from one bank to another, as far as is known here, if they do. */
  refusal(payer: number, payee: number): TallylineError | undefined {
    const unknown = [payer, payee].find((bank) => !this.findBank(bank));
    if (unknown !== undefined)
      return new TallylineError("unknown_bank", `bank ${unknown} has not been added`, true);
    if (payer === payee || !this.amendment(payer)?.amendment.suspended) return undefined;
    return new TallylineError(
      "suspended",
      `bank ${payer} is suspended, so its accounts can pay only each other`,
      true,
    );
  }
}

export function trimUrl(base: string): string {
  return base.replace(/\/+$/, "");
}

function keyOf(text: unknown): Hex {
  ensure(typeof text === "string", "malformed", "a member of the network has no key");
  return text.toLowerCase();
}
