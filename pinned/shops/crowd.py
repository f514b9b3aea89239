"""Many requests at once to a `wallet serve` or a bank, each on a connection of its own."""
import asyncio, collections, json, resource, time
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


async def ask(server, method, path, body=None, timeout=120):
    """The status (0 for no answer), the body and the seconds taken."""
    began, data, writer = time.monotonic(), b"" if body is None else json.dumps(body).encode(), None
    try:
        async with asyncio.timeout(timeout):
            reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
            head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer {server.token}\r\nContent-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n"
            writer.write(head.encode() + data)
            head, _, text = (await reader.read()).partition(b"\r\n\r\n")
            return int(head.split()[1]), json.loads(text), time.monotonic() - began
    except (OSError, TimeoutError, IndexError, ValueError) as error:
        return 0, {"code": type(error).__name__}, time.monotonic() - began
    finally:
        writer and writer.close()


def at_once(server, requests, most=100_000):
    async def run():
        turns = asyncio.Semaphore(most)

        async def one(request):
            async with turns:
                return await ask(server, *request)

        return await asyncio.gather(*map(one, requests))

    return asyncio.run(run())


def tally(answers):
    kinds = collections.Counter(f"{status} {body.get('code') or body.get('state')}" + " returned=null" * (body.get("returned", 0) is None) + " holdup" * bool(body.get("holdup")) for status, body, _ in answers)
    return f"{dict(kinds)}, the slowest in {max(it[2] for it in answers):.1f} s"
