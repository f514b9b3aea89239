// The rows of a `FileJournal`'s index, as a hash table in two files.
//
// `rows` only grows, and each row points to the one before it in its bucket. `head` has the newest row of each bucket, and is
// replaced whole once the rows are durable, so a crash leaves the last table. Every byte is checked when it is read.
//
// A look-up is a few small reads, which are made at once: the thread pool would take longer to answer than they do.

import { randomBytes } from "node:crypto";
import { closeSync, openSync, readSync, rmSync } from "node:fs";
import { mkdir, open, readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { crc32 } from "node:zlib";
import { TallylineError } from "../error.js";

const BUCKETS = 1 << 20;
/** Rows start at multiples of this, so that 32 bits reach 64 GiB. */
const UNIT = 16;
/** A checksum, the row before it, and the lengths of its key and its value. */
const ROW_HEADER = 16;
/** So many bytes are prepared between two turns of the event loop. */
const SLICE_BYTES = 1 << 18;

/** `rows` ends in the `token` at `length`, which is random, so no other file of rows can pass for it. */
type Head<Note> = { seed: number; length: number; token: string; note: Note };

export class RowFiles<Note> {
  #buckets: Buffer | undefined;
  #seed = randomBytes(4).readUInt32LE();
  /** A bucket that points to 0 is empty, so no row is there. */
  #length = UNIT;
  #descriptor: number | undefined;
  #isClosed = false;
  #scratch = Buffer.alloc(1024);

  constructor(private readonly folder: string) {}

  /** The last note, if the files are whole and it `fits`. Otherwise they are removed. */
  async open(fits: (note: Note) => Promise<boolean>): Promise<Note | undefined> {
    try {
      const bytes = await readFile(join(this.folder, "head"));
      if (bytes.readUInt32LE() === crc32(bytes.subarray(4))) {
        const { seed, length, token, note }: Head<Note> = JSON.parse(bytes.toString("utf8", 4 + 4 * BUCKETS));
        if (this.#read(length - UNIT, UNIT).toString("hex") === token && (await fits(note))) {
          [this.#buckets, this.#seed, this.#length] = [bytes.subarray(4, 4 + 4 * BUCKETS), seed, length];
          return note;
        }
      }
    } catch {
      // There is no index, or only a part of one.
    }
    this.#closeRows();
    await rm(this.folder, { recursive: true, force: true });
    return undefined;
  }

  get(key: string): string | undefined {
    if (!this.#buckets) return undefined;
    const wanted = Buffer.from(key);
    for (let place = this.#buckets.readUInt32LE(this.#bucketOf(wanted)); place > 0; ) {
      const row = this.#row(place);
      const keyEnd = ROW_HEADER + row.readUInt32LE(8);
      if (wanted.compare(row, ROW_HEADER, keyEnd) === 0) return row.toString("utf8", keyEnd);
      place = row.readUInt32LE(4);
    }
    return undefined;
  }

  async add(rows: Iterable<[key: string, value: string]>, note: Note): Promise<void> {
    const [head, token] = [Buffer.alloc(4 + 4 * BUCKETS), randomBytes(UNIT)];
    const buckets = head.subarray(4);
    this.#buckets?.copy(buckets);
    await mkdir(this.folder, { recursive: true, mode: 0o700 });
    const file = await open(join(this.folder, "rows"), this.#buckets ? "r+" : "w");
    let [written, length, slice] = [this.#length, this.#length, [] as Buffer[]];
    const flush = async () => {
      for (const bytes = Buffer.concat(slice); written < length; )
        written += (await file.write(bytes, bytes.length - (length - written), length - written, written))
          .bytesWritten;
      slice = [];
    };
    try {
      for (const [key, value] of rows) {
        const row = this.#link(buckets, length / UNIT, key, value);
        slice.push(row);
        length += row.length;
        if (length - written >= SLICE_BYTES) await flush();
      }
      slice.push(token);
      length += UNIT;
      await flush();
      await file.datasync();
    } finally {
      await file.close();
    }
    const rest = Buffer.from(
      JSON.stringify({ seed: this.#seed, length, token: token.toString("hex"), note } satisfies Head<Note>),
    );
    head.writeUInt32LE(crc32(rest, crc32(buckets)));
    await writeFile(join(this.folder, "head.new"), [head, rest], { flush: true });
    await rename(join(this.folder, "head.new"), join(this.folder, "head"));
    [this.#buckets, this.#length] = [buckets, length];
  }

  /** Rows can still be read afterwards, since a wallet that is closed still gives its receipts. */
  close(): void {
    this.#isClosed = true;
    this.#closeRows();
  }

  /** Encodes a row, and makes it the newest of its bucket. */
  #link(buckets: Buffer, place: number, key: string, value: string): Buffer {
    const keyEnd = ROW_HEADER + Buffer.byteLength(key);
    const end = keyEnd + Buffer.byteLength(value);
    const row = Buffer.allocUnsafe(Math.ceil(end / UNIT) * UNIT).fill(0, end);
    row.writeUInt32LE(row.write(key, ROW_HEADER), 8);
    row.writeUInt32LE(row.write(value, keyEnd), 12);
    const bucket = this.#bucketOf(row.subarray(ROW_HEADER, keyEnd));
    row.writeUInt32LE(buckets.readUInt32LE(bucket), 4);
    row.writeUInt32LE(crc32(row.subarray(4, end), place));
    buckets.writeUInt32LE(place, bucket);
    return row;
  }

  #row(place: number): Buffer {
    const start = this.#read(place * UNIT, 1024);
    const length =
      start.length < ROW_HEADER ? Infinity : ROW_HEADER + start.readUInt32LE(8) + start.readUInt32LE(12);
    if (place * UNIT + length <= this.#length) {
      const row = length <= start.length ? start.subarray(0, length) : this.#read(place * UNIT, length);
      if (row.readUInt32LE() === crc32(row.subarray(4), place)) return row;
    }
    rmSync(this.folder, { recursive: true, force: true });
    const advice = "nothing is lost: close the journal, and open it again";
    throw new TallylineError(
      "damaged_index",
      `${this.folder} was damaged, and has been removed; ${advice}`,
      true,
    );
  }

  /** The bytes last until the next read. */
  #read(position: number, length: number): Buffer {
    if (length > this.#scratch.length) this.#scratch = Buffer.alloc(length);
    this.#descriptor ??= openSync(join(this.folder, "rows"), "r");
    const read = readSync(this.#descriptor, this.#scratch, 0, length, position);
    if (this.#isClosed) this.#closeRows();
    return this.#scratch.subarray(0, read);
  }

  #bucketOf(key: Buffer): number {
    return 4 * (crc32(key, this.#seed) % BUCKETS);
  }

  #closeRows(): void {
    if (this.#descriptor !== undefined) closeSync(this.#descriptor);
    this.#descriptor = undefined;
  }
}
