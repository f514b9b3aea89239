// Keeps a second process out of a `FileJournal`. Node has no `flock`, so the claim is a listening socket: the kernel
// closes it when its process dies, and it answers any process that can see the folder, in whatever container.
//
// It does not answer another machine, to which a live holder looks dead. So a claimant removes the claims that look dead before it
// reads, and a holder saves nothing once its own is gone.

import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { closeSync, fstatSync, openSync } from "node:fs";
import { chmod, mkdir, open, readdir, readFile, rename, rm, utimes } from "node:fs/promises";
import { connect, createServer, type Server } from "node:net";
import { hostname } from "node:os";
import { join } from "node:path";
import { ensure, TallylineError } from "../error.js";

/** A longer path of a socket is silently cut short. */
const MAX_SOCKET_PATH_BYTES = 103;

/** Gives a lock back. */
type Unlock = () => Promise<void>;

export type Lock = Unlock & {
  /** Whether its last holder may still be running, on another machine. */
  isTakenOver: boolean;
  /** Whether no other machine has taken it since. */
  holds: () => Promise<boolean>;
};

/**
 * Locks a file twice. The lock in the folder beside it holds across containers, but only for one of the file's names. The lock on
 * its inode holds for every name, hard links and mounts included, but only within a container.
 */
export async function lock(path: string): Promise<Lock> {
  const unlocks: Unlock[] = [];
  const unlock = async () => void (await Promise.all(unlocks.splice(0).map((it) => it())));
  try {
    const claim = process.platform === "win32" ? undefined : await lockFolder(`${path}.lock`);
    if (claim) unlocks.push(claim);
    unlocks.push(await lockInode(path));
    return Object.assign(unlock, {
      isTakenOver: claim?.isTakenOver ?? false,
      holds: async () => claim?.holds() ?? true,
    });
  } catch (error) {
    await unlock();
    throw error;
  }
}

/** It keeps the file open, or a new file could get the same number while the lock lasts. A `FileHandle` might be collected. */
async function lockInode(path: string): Promise<Unlock> {
  const file = openSync(path, "r");
  try {
    const { dev, ino } = fstatSync(file, { bigint: true });
    const unlock = await lockName(`tallyline-${dev}-${ino}`, path);
    if (process.platform !== "win32") return () => unlock().finally(() => closeSync(file));
    // Windows lets nobody replace a file that is open.
    closeSync(file);
    return unlock;
  } catch (error) {
    closeSync(file);
    throw error;
  }
}

/** Each claimant announces itself and only then looks for others that are alive, so of two that race at least one backs off. */
async function lockFolder(folder: string): Promise<Lock> {
  await mkdir(folder, { recursive: true });
  const handle = await open(folder, "r");
  const shortPath = (name: string) => {
    const path = join(process.platform === "linux" ? `/proc/self/fd/${handle.fd}` : folder, name);
    ensure(Buffer.byteLength(path) <= MAX_SOCKET_PATH_BYTES, "malformed", `${folder} is too long a path`);
    return path;
  };
  const [host, kernel] = await thisMachine();
  const own = `${host}${kernel}-${randomBytes(4).toString("hex").slice(1)}`;
  const isForeign = (name: string) =>
    name[8] === "-" && !name.startsWith(host) && !name.startsWith(kernel, 4);
  // A network file system may answer a read from its cache, but takes a change to its server.
  const holds = () =>
    utimes(join(folder, own), new Date(), new Date()).then(
      () => true,
      (error) => (["ENOENT", "ESTALE"].includes(error.code) ? false : Promise.reject(error)),
    );
  let server: Server | undefined;
  const unlock = async () => {
    server?.close();
    await rm(join(folder, own), { force: true });
  };
  try {
    // Until the socket listens it looks dead, and another claimant may remove it. So it gets its lasting name only afterwards.
    server = await listen(shortPath(`${own}.new`));
    const swept = (error: NodeJS.ErrnoException) => {
      throw error.code === "ENOENT" ? inUse(folder) : error;
    };
    // Let everyone write to the socket, since only those who may can find out that it is dead.
    await chmod(join(folder, `${own}.new`), 0o666).catch(swept);
    await rename(join(folder, `${own}.new`), join(folder, own)).catch(swept);
    const others = (await readdir(folder)).filter((name) => name !== own);
    for (const other of others) {
      if (await isAlive(shortPath(other))) throw inUse(folder);
      await rm(join(folder, other), { force: true });
    }
    return Object.assign(unlock, { isTakenOver: others.some(isForeign), holds });
  } catch (error) {
    await unlock();
    throw error;
  } finally {
    await handle.close();
  }
}

/** Four letters for its name, which outlasts a restart, and four for its running kernel, which its containers share. */
async function thisMachine(): Promise<[string, string]> {
  const short = (text: string) => createHash("sha256").update(text).digest("hex").slice(0, 4);
  return [
    short(hostname()),
    short(await readFile("/proc/sys/kernel/random/boot_id", "utf8").catch(hostname)),
  ];
}

/** Linux and Windows let only one process listen on a name that is in no folder. */
async function lockName(name: string, path: string): Promise<Unlock> {
  const prefixes: Partial<Record<NodeJS.Platform, string>> = { linux: "\0", win32: "\\\\.\\pipe\\" };
  const prefix = prefixes[process.platform];
  if (!prefix) return lockFolder(join("/tmp", name));
  const server = await listen(prefix + name).catch((error) => {
    throw error.code === "EADDRINUSE" ? inUse(path) : error;
  });
  return async () => void (await once(server.close(), "close"));
}

async function listen(path: string): Promise<Server> {
  const server = createServer((socket) => socket.destroy()).unref();
  // Without `exclusive`, a cluster's worker would have its primary listen for it.
  await once(server.listen({ path, exclusive: true }), "listening");
  return server.on("error", () => {});
}

/** Only the kernel's word that nobody listens counts as death. A paused holder's queue may be full, for one. */
async function isAlive(path: string): Promise<boolean> {
  const socket = connect(path);
  const failure = await once(socket, "connect").then(
    () => undefined,
    (error) => error.code,
  );
  socket.destroy();
  return !["ECONNREFUSED", "ENOENT", "ENOTSOCK"].includes(failure);
}

function inUse(folder: string): TallylineError {
  return new TallylineError("in_use", `another process, or another part of this one, holds ${folder}`, true);
}
