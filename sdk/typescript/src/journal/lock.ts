// Keeps a second process out of a `FileJournal`. Node has no `flock`, so the claim is a listening socket: the kernel
// closes it when its process dies, and it answers any process that can see the folder, in whatever container.

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { closeSync, fstatSync, openSync } from "node:fs";
import { chmod, mkdir, open, readdir, rename, rm } from "node:fs/promises";
import { connect, createServer, type Server } from "node:net";
import { join } from "node:path";
import { ensure, TallylineError } from "../error.js";

/** A longer path of a socket is silently cut short. */
const MAX_SOCKET_PATH_BYTES = 103;

/** Gives a lock back. */
type Unlock = () => Promise<void>;

/**
 * Locks a file twice. The lock in the folder beside it holds across containers, but only for one of the file's names. The lock on
 * its inode holds for every name, hard links and mounts included, but only within a container.
 */
export async function lock(path: string): Promise<Unlock> {
  const unlocks: Unlock[] = [];
  const unlock = async () => void (await Promise.all(unlocks.splice(0).map((it) => it())));
  try {
    if (process.platform !== "win32") unlocks.push(await lockFolder(`${path}.lock`));
    unlocks.push(await lockInode(path));
    return unlock;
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
async function lockFolder(folder: string): Promise<Unlock> {
  await mkdir(folder, { recursive: true });
  const handle = await open(folder, "r");
  const shortPath = (name: string) => {
    const path = join(process.platform === "linux" ? `/proc/self/fd/${handle.fd}` : folder, name);
    ensure(Buffer.byteLength(path) <= MAX_SOCKET_PATH_BYTES, "malformed", `${folder} is too long a path`);
    return path;
  };
  const own = randomBytes(8).toString("hex");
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
    for (const other of (await readdir(folder)).filter((name) => name !== own)) {
      if (await isAlive(shortPath(other))) throw inUse(folder);
      await rm(join(folder, other), { force: true });
    }
    return unlock;
  } catch (error) {
    await unlock();
    throw error;
  } finally {
    await handle.close();
  }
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
