// The encoding (protocol §1). Only shortest forms are read, so a value that decodes has exactly one encoding.

import { ensure } from "../error.js";

/** Fixed-length bytes (a hash, a key or a signature) in lower-case hex, so that `===` compares them. */
export type Hex = string;

export interface Codec<T> {
  write(value: T, out: Output): void;
  read(input: Input): T;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type Struct<F extends Fields> = { [K in keyof F]: Decoded<F[K]> };
type Variant<V extends Record<string, Fields>> = { [K in keyof V]: { kind: K } & Struct<V[K]> }[keyof V];

class Input {
  at = 0;

  constructor(readonly bytes: Uint8Array) {}

  /** Passes so many bytes, and returns where they start. */
  skip(length: number): number {
    ensure(length <= this.bytes.length - this.at, "malformed", "the bytes end too soon");
    this.at += length;
    return this.at - length;
  }

  take(length: number): Uint8Array {
    return this.bytes.subarray(this.skip(length), this.at);
  }

  byte(): number {
    const byte = this.bytes[this.at++];
    ensure(byte !== undefined, "malformed", "the bytes end too soon");
    return byte;
  }
}

export class Output {
  bytes = new Uint8Array(512);
  length = 0;

  /** Makes room for so many more bytes, and returns where they start. */
  grow(more: number): number {
    if (this.length + more > this.bytes.length) {
      const larger = new Uint8Array(2 * (this.length + more));
      larger.set(this.bytes);
      this.bytes = larger;
    }
    this.length += more;
    return this.length - more;
  }

  push(byte: number): void {
    const at = this.grow(1);
    this.bytes[at] = byte;
  }

  pushAll(bytes: Uint8Array): void {
    const at = this.grow(bytes.length);
    if (bytes.length > 0) this.bytes.set(bytes, at);
  }
}

/** Making an output costs more than most encodings do, so the last one is kept, unless it has grown beyond this. */
const MAX_SPARE_BYTES = 1 << 20;
let spare: Output | undefined;

/** What `use` makes of the bytes that `write` gives. It must not keep them. */
export function withWritten<T>(write: (out: Output) => void, use: (bytes: Uint8Array<ArrayBuffer>) => T): T {
  const out = spare ?? new Output();
  [spare, out.length] = [undefined, 0];
  write(out);
  const result = use(out.bytes.subarray(0, out.length));
  if (out.bytes.length <= MAX_SPARE_BYTES) spare = out;
  return result;
}

export function encode<T>(codec: Pick<Codec<T>, "write">, value: T): Uint8Array<ArrayBuffer> {
  return withWritten(
    (out) => codec.write(value, out),
    (bytes) => bytes.slice(),
  );
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const input = new Input(bytes);
  const value = codec.read(input);
  ensure(input.at === bytes.length, "malformed", "there are bytes after the end");
  return value;
}

/** A `T` that travels as a `Raw`. */
export function mapped<Raw, T>(raw: Codec<Raw>, to: (raw: Raw) => T, from: (value: T) => Raw): Codec<T> {
  return { write: (value, out) => raw.write(from(value), out), read: (input) => to(raw.read(input)) };
}

/** Refuses, in both directions, the values that break a rule. */
export function limited<T>(codec: Codec<T>, holds: (value: T) => boolean, rule: string): Codec<T> {
  const check = (value: T) => {
    ensure(holds(value), "malformed", rule);
    return value;
  };
  return mapped(codec, check, check);
}

export const U64_MAX = 2n ** 64n - 1n;

const NOT_SHORTEST = "an integer is not in its shortest form";

export const leb128: Codec<bigint> = {
  write(value, out) {
    let rest = value;
    for (; rest >= 0x80n; rest >>= 7n) out.push(Number(rest & 0x7fn) | 0x80);
    out.push(Number(rest));
  },
  read(input) {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const byte = input.byte();
      ensure(shift < 64n && (byte > 0 || shift === 0n), "malformed", NOT_SHORTEST);
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
  },
};

const OUT_OF_RANGE = "an integer is out of range";
const anyU64 = limited(leb128, (value) => value >= 0n && value <= U64_MAX, OUT_OF_RANGE);

/** An integer, without the cost of a bigint. It is exact below 2⁵³, and no smaller than that otherwise. */
function readNumber(input: Input): number {
  for (let value = 0, scale = 1; ; scale *= 128) {
    const byte = input.byte();
    ensure(scale < 2 ** 64 && (byte > 0 || scale === 1), "malformed", NOT_SHORTEST);
    value += (byte & 0x7f) * scale;
    if (byte < 0x80) return value;
  }
}

function writeNumber(value: number, out: Output): void {
  let rest = value;
  for (; rest >= 0x80; rest = Math.floor(rest / 128)) out.push((rest & 0x7f) | 0x80);
  out.push(rest);
}

export const u64: Codec<bigint> = {
  write(value, out) {
    const number = typeof value === "bigint" ? Number(value) : -1;
    if (number >= 0 && number <= Number.MAX_SAFE_INTEGER) writeNumber(number, out);
    else anyU64.write(value, out);
  },
  read(input) {
    const start = input.at;
    const number = readNumber(input);
    if (number <= Number.MAX_SAFE_INTEGER) return BigInt(number);
    input.at = start;
    return anyU64.read(input);
  },
};

function upTo(most: number, rule: string): Codec<number> {
  return {
    write(value, out) {
      ensure(Number.isInteger(value) && value >= 0 && value <= most, "malformed", rule);
      writeNumber(value, out);
    },
    read(input) {
      const value = readNumber(input);
      ensure(value <= most, "malformed", rule);
      return value;
    },
  };
}

const count = upTo(Number.MAX_SAFE_INTEGER, OUT_OF_RANGE);
export const u16 = upTo(0xffff, "an index is out of range");
export const u32 = upTo(0xffff_ffff, "a number is out of range");
export const bool = mapped(upTo(1, "a flag is neither 0 nor 1"), Boolean, Number);

export const bytes: Codec<Uint8Array> = {
  write(value, out) {
    count.write(value.length, out);
    out.pushAll(value);
  },
  read(input) {
    const length = count.read(input);
    return length === 0 ? new Uint8Array(0) : new Uint8Array(input.take(length));
  },
};

const DIGITS = new TextEncoder().encode("0123456789abcdef");
/** The two digits of each byte, as they lie in memory, and the reverse, which is -1 for anything else. */
const PAIRS = new Uint16Array(
  Uint8Array.from({ length: 512 }, (_, at) => DIGITS[at % 2 ? (at >> 1) & 15 : at >> 5] as number).buffer,
);
const PAIR_VALUES = new Int16Array(1 << 16).fill(-1);
for (const [byte, pair] of PAIRS.entries()) PAIR_VALUES[pair] = byte;
const [toAscii, fromAscii] = [new TextEncoder(), new TextDecoder()];

/** Checking a receipt spends much of its time here, so this makes no array on the way. */
export function fixed(length: number): Codec<Hex> {
  const [pairs, malformed] = [new Uint16Array(length), `expected ${2 * length} lower-case hex digits`];
  const digits = new Uint8Array(pairs.buffer);
  return {
    write(value, out) {
      const fits = typeof value === "string" && value.length === 2 * length;
      ensure(fits && toAscii.encodeInto(value, digits).read === 2 * length, "malformed", malformed);
      const start = out.grow(length);
      let all = 0;
      for (let at = 0, { bytes } = out; at < length; at++) {
        const byte = PAIR_VALUES[pairs[at] as number] as number;
        bytes[start + at] = byte;
        all |= byte;
      }
      ensure(all >= 0, "malformed", malformed);
    },
    read(input) {
      const start = input.skip(length);
      for (let at = 0, { bytes } = input; at < length; at++)
        pairs[at] = PAIRS[bytes[start + at] as number] as number;
      return fromAscii.decode(digits);
    },
  };
}

export const hash = fixed(32);
export const signature = fixed(64);

export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    write(values, out) {
      count.write(values.length, out);
      for (const value of values) item.write(value, out);
    },
    read(input) {
      // Nothing is reserved for the claimed count, so a false one only runs out of bytes.
      const values: T[] = [];
      for (let left = count.read(input); left > 0; left--) values.push(item.read(input));
      return values;
    },
  };
}

export function optional<T>(item: Codec<T>): Codec<T | null> {
  return {
    write(value, out) {
      bool.write(value !== null, out);
      if (value !== null) item.write(value, out);
    },
    read: (input) => (bool.read(input) ? item.read(input) : null),
  };
}

/** The fields, in the order in which they are written here. */
export function struct<F extends Fields>(fields: F): Codec<Struct<F>> {
  const entries = Object.entries(fields).map(([name, field]) => ({ name, field }));
  return {
    write(value, out) {
      for (const { name, field } of entries) field.write(value[name], out);
    },
    read(input) {
      const value: Record<string, unknown> = {};
      for (const { name, field } of entries) value[name] = field.read(input);
      return value as Struct<F>;
    },
  };
}

/** A value that takes no bytes. */
export function constant<T>(value: T): Codec<T> {
  return { write: () => {}, read: () => value };
}

/** Some fields, and then others whose encoding depends on the first. */
export function followedBy<A extends object, B extends object>(
  first: Codec<A>,
  rest: (first: A) => Codec<B>,
): Codec<A & B> {
  return {
    write(value, out) {
      first.write(value, out);
      rest(value).write(value, out);
    },
    read(input) {
      const value = first.read(input);
      return { ...value, ...rest(value).read(input) };
    },
  };
}

/** One of several structs, numbered in the order in which they are written here and told apart by `kind`. */
export function variants<V extends Record<string, Fields>>(cases: V): Codec<Variant<V>> {
  const kinds = Object.keys(cases);
  const codecs = Object.entries(cases).map(([kind, fields]) =>
    struct<Fields>({ kind: constant(kind), ...fields }),
  );
  const numbered = (number: number) => {
    const codec = codecs[number];
    ensure(codec, "malformed", "there is no such variant");
    return codec;
  };
  return {
    write(value, out) {
      const number = kinds.indexOf(value.kind as string);
      count.write(number, out);
      numbered(number).write(value, out);
    },
    read(input) {
      return numbered(count.read(input)).read(input) as Variant<V>;
    },
  };
}
