// The encoding (protocol §1). Only shortest forms are read, so a value that decodes has exactly one encoding.

import { ensure, TallylineError } from "../error.js";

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

  take(length: number): Uint8Array {
    ensure(length <= this.bytes.length - this.at, "malformed", "the bytes end too soon");
    this.at += length;
    return this.bytes.subarray(this.at - length, this.at);
  }

  byte(): number {
    const byte = this.bytes[this.at++];
    ensure(byte !== undefined, "malformed", "the bytes end too soon");
    return byte;
  }
}

export class Output {
  #bytes = new Uint8Array(512);
  #length = 0;

  push(byte: number): void {
    if (this.#length === this.#bytes.length) {
      const larger = new Uint8Array(2 * this.#length);
      larger.set(this.#bytes);
      this.#bytes = larger;
    }
    this.#bytes[this.#length++] = byte;
  }

  /** All that has been pushed. It is good until the next push, which starts anew. */
  take(): Uint8Array<ArrayBuffer> {
    const written = this.#bytes.subarray(0, this.#length);
    this.#length = 0;
    return written;
  }
}

export function encode<T>(codec: Pick<Codec<T>, "write">, value: T): Uint8Array<ArrayBuffer> {
  const out = new Output();
  codec.write(value, out);
  return out.take().slice();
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

export const leb128: Codec<bigint> = {
  write(value, out) {
    let rest = value;
    for (; rest >= 0x80n; rest >>= 7n) out.push(Number(rest & 0x7fn) | 0x80);
    out.push(Number(rest));
  },
  read(input) {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const byte = input.byte();
      ensure(
        shift < 64n && (byte > 0 || shift === 0n),
        "malformed",
        "an integer is not in its shortest form",
      );
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
  },
};

export const u64 = limited(leb128, (value) => value >= 0n && value <= U64_MAX, "an integer is out of range");
const count = mapped(u64, Number, BigInt);
export const u16 = limited(count, (value) => value <= 0xffff, "an index is out of range");
export const u32 = limited(count, (value) => value <= 0xffff_ffff, "a number is out of range");

const flag = limited(count, (value) => value <= 1, "a flag is neither 0 nor 1");
export const bool = mapped(flag, Boolean, Number);

export const bytes: Codec<Uint8Array> = {
  write(value, out) {
    count.write(value.length, out);
    for (const byte of value) out.push(byte);
  },
  read: (input) => Uint8Array.from(input.take(count.read(input))),
};

const DIGITS = new TextEncoder().encode("0123456789abcdef");
const DIGIT_VALUES = Int8Array.from({ length: 128 }, (_, code) => DIGITS.indexOf(code));
const ascii = new TextDecoder();

/** Hashing a receipt spends most of its time here, so this makes no array and no text on the way. */
export function fixed(length: number): Codec<Hex> {
  const [digits, malformed] = [new Uint8Array(2 * length), `expected ${2 * length} lower-case hex digits`];
  return {
    write(value, out) {
      ensure(typeof value === "string" && value.length === 2 * length, "malformed", malformed);
      for (let at = 0; at < 2 * length; at += 2) {
        const byte =
          ((DIGIT_VALUES[value.charCodeAt(at)] ?? -1) << 4) | (DIGIT_VALUES[value.charCodeAt(at + 1)] ?? -1);
        if (byte < 0) throw new TallylineError("malformed", malformed);
        out.push(byte);
      }
    },
    read(input) {
      for (let at = 0; at < 2 * length; at += 2) {
        const byte = input.byte();
        digits[at] = DIGITS[byte >> 4] as number;
        digits[at + 1] = DIGITS[byte & 15] as number;
      }
      return ascii.decode(digits);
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
  const entries = Object.entries(fields);
  return {
    write(value, out) {
      for (const [name, field] of entries) field.write(value[name], out);
    },
    read(input) {
      const value: Record<string, unknown> = {};
      for (const [name, field] of entries) value[name] = field.read(input);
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
  const codecs = Object.values(cases).map((fields) => struct(fields));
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
      const number = count.read(input);
      return { kind: kinds[number], ...numbered(number).read(input) } as Variant<V>;
    },
  };
}
