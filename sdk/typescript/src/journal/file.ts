// A journal in a file, for Node. With its lock, it is the only part of the SDK that browsers cannot load.

import { createReadStream } from "node:fs";
import {
  copyFile,
  type FileHandle,
  mkdir,
  open,
  readdir,
  rename,
  rm,
  stat,
  writeFile,
} from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { damaged, type Journal } from "./journal.js";
import { lock } from "./lock.js";

const NEWLINE = 10;

export class FileJournal implements Journal {
  #length = 0;

  private constructor(
    private readonly path: string,
    private readonly file: FileHandle,
    private readonly release: () => Promise<void>,
    readonly identity: string,
  ) {}

  /** Opens or makes the file. It throws `in_use` while another process of this machine has it open. */
  static async open(path: string): Promise<FileJournal> {
    await makeFolderDurably(dirname(resolve(path)));
    const release = await lock(`${path}.lock`);
    try {
      await renewIfOverwritten(path);
      const file = await open(path, "a+", 0o600);
      await syncFolder(dirname(path));
      const { ino, birthtimeNs } = await file.stat({ bigint: true });
      return new FileJournal(path, file, release, `${ino}-${birthtimeNs}`);
    } catch (error) {
      await release();
      throw error;
    }
  }

  async read(): Promise<string[]> {
    const { lines, whole, size } = await readLines(this.path);
    const noted = await notedLengths(this.path);
    if (noted.some((length) => whole < length && length <= size)) {
      throw damaged(`${this.path} has lost the end of a line that was saved`);
    }
    // Any other line without its end was never acknowledged, so nothing was done on the strength of it.
    await this.file.truncate(whole);
    // What a killed predecessor wrote may not have reached the disk.
    await this.file.datasync();
    await mkdir(notes(this.path), { recursive: true });
    await writeFile(note(this.path, whole), "");
    for (const length of noted) if (length !== whole) await rm(note(this.path, length));
    this.#length = whole;
    return lines;
  }

  async append(line: string): Promise<void> {
    await this.file.appendFile(`${line}\n`);
    await this.file.datasync();
    const before = note(this.path, this.#length);
    this.#length += Buffer.byteLength(line) + 1;
    const after = note(this.path, this.#length);
    // The line is saved, whatever becomes of its note.
    await rename(before, after)
      .catch(() => writeFile(after, ""))
      .catch(() => {});
  }

  async close(): Promise<void> {
    await this.file.close();
    await this.release();
  }
}

/** The lines that have their ends, and how many of the file's bytes they take. No string could hold a long file. */
async function readLines(path: string): Promise<{ lines: string[]; whole: number; size: number }> {
  const lines: string[] = [];
  let [unended, whole, size]: [Buffer[], number, number] = [[], 0, 0];
  for await (const chunk of createReadStream(path, { highWaterMark: 1 << 20 }) as AsyncIterable<Buffer>) {
    let from = 0;
    for (let end = chunk.indexOf(NEWLINE); end >= 0; end = chunk.indexOf(NEWLINE, from)) {
      lines.push(Buffer.concat([...unended, chunk.subarray(from, end)]).toString());
      [unended, from, whole] = [[], end + 1, size + end + 1];
    }
    unended.push(chunk.subarray(from));
    size += chunk.length;
  }
  return { lines, whole, size };
}

/** A folder with one empty file, whose name is the journal's length. Copying a backup over both leaves that name behind. */
const notes = (path: string) => `${path}.length`;
const note = (path: string, length: number) => join(notes(path), String(length));

async function notedLengths(path: string): Promise<number[]> {
  const names = await readdir(notes(path)).catch(() => []);
  return names.filter((name) => /^(0|[1-9]\d*)$/.test(name)).map(Number);
}

/** A backup that was written over the journal is made a new file, so that it has another identity, as any other copy has. */
async function renewIfOverwritten(path: string): Promise<void> {
  const size = (await stat(path).catch(() => undefined))?.size;
  if (size === undefined || (await notedLengths(path)).every((length) => length <= size)) return;
  await copyFile(path, `${path}.new`);
  const copy = await open(`${path}.new`, "r+");
  await copy.sync().finally(() => copy.close());
  await rename(`${path}.new`, path);
}

/** A synced file is still lost if the name of a folder above it is. */
async function makeFolderDurably(path: string): Promise<void> {
  if (dirname(path) === path || (await stat(path).catch(() => undefined))) return;
  await makeFolderDurably(dirname(path));
  await mkdir(path, { recursive: true });
  await syncFolder(dirname(path));
}

async function syncFolder(path: string): Promise<void> {
  if (process.platform === "win32") return;
  const folder = await open(path, "r");
  await folder.sync().finally(() => folder.close());
}
