#!/usr/bin/env python3
"""Two bus lines on one street, with an origin, ten access points and eight tablets as real processes.

  bench/street.py BIN radios         one radio dies and one slows: how soon do the status and an alert name them?
  bench/street.py BIN budget SHARE   the radios are too slow for the largest picture: what does cellular spend?

BIN is the roadside program. It needs ffmpeg, and for radios Prometheus. The Wi-Fi is a TCP proxy on loopback.
"""
import asyncio, json, logging, os, re, shutil, socket, subprocess, sys, tempfile, threading, time, urllib.parse, urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM, MODE = os.path.abspath(sys.argv[1]), sys.argv[2]
SITES, BUSES, STAY_S, FILM_S = 10, 8, 12, 900
LINES = {"7": [0, 1, 2, 3, 4, 5], "9": [5, 6, 7, 8, 9]}  # Each is a loop. No tablet is told its route.
DEAD, SLOW, SLOW_MBPS = 2, 3, 0.5
work = Path(tempfile.mkdtemp())
children: list[subprocess.Popen] = []
ended = threading.Event()
radio_mbps = [40.0 if MODE == "radios" else 0.8] * SITES


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def roadside(*words: object) -> str:
    return subprocess.run([PROGRAM, *map(str, words)], cwd=work, text=True, capture_output=True).stdout


def spawn(name: str, *words: object) -> None:
    log = open(work / f"{name}.log", "w")
    children.append(subprocess.Popen([str(word) for word in words], cwd=work, stdout=log, stderr=log))


def status() -> dict:
    return json.loads(roadside("status", "--json", "--brief") or "{}")


def start_street(origin: str) -> list[int]:
    """Gives the access points' ports."""
    rungs = []
    for i, kbps in enumerate((1600, 800, 400, 200)):
        rungs += ["-map", "0:v", f"-s:v:{i}", f"{128 - 32 * i}x{72 - 18 * i}"]
        rungs += [word for option in ("b", "minrate", "maxrate", "bufsize") for word in (f"-{option}:v:{i}", f"{kbps}k")]
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", f"testsrc2=s=128x72:r=5:d={FILM_S}", *rungs, "-c:v", "libx264", "-preset", "ultrafast",
                    "-pix_fmt", "yuv420p", "-g", "20", "-sc_threshold", "0", "-x264-params", "nal-hrd=cbr", "-f", "hls", "-hls_time", "4",
                    "-hls_playlist_type", "vod", "-master_pl_name", "master.m3u8", "-var_stream_map", "v:0 v:1 v:2 v:3", "film/%v/index.m3u8"],
                   cwd=work, check=True)
    roadside("init")
    budget = ["--cellular-budget", sys.argv[3]] if MODE == "budget" else []
    spawn("origin", PROGRAM, "origin", "--listen", origin, "--host", "127.0.0.1", *budget)
    while not status():
        time.sleep(0.5)
    ports = [free_port() for _ in range(SITES)]
    for i, port in enumerate(ports):
        token = re.search(r"[A-Z0-9]{20,}", roadside("aps", "add", f"Stop {i}", "--lon", 10 + i / 300, "--lat", 50 + i % 3 / 900))[0]
        spawn(f"ap{i}", PROGRAM, "ap", "--dir", f"ap{i}", "--origin", origin, "--trust", "keys/bundle.pem", "--token", token,
              "--listen", f"127.0.0.1:{port}", "--storage-gb", 0.1, "--backhaul-mbps", 100)
    while status()["fleet"]["up"] < SITES:
        time.sleep(0.5)
    roadside("publish", "film")
    roadside("status", "--wait")
    return ports


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, mbps) -> None:
    """Copies at a rate that may change, until that is 0."""
    free_at = time.time()
    try:
        while (data := await source.read(4096)) and mbps():
            sink.write(data)
            await sink.drain()
            free_at = max(free_at, time.time() - 0.005) + len(data) * 8e-6 / max(mbps(), 0.01)
            await asyncio.sleep(max(free_at - time.time(), 0))
    except OSError:
        pass
    sink.transport.abort()


async def serve_link(choose) -> str:
    """Listens for a tablet. For each connection, choose gives a port and the rate toward the tablet."""
    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        port, mbps = choose()
        far = socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)  # so that the sender feels the rate
        far.connect(("127.0.0.1", port))
        far_reader, far_writer = await asyncio.open_connection(sock=far, limit=4096)
        await asyncio.gather(carry(reader, far_writer, lambda: mbps() and 100), carry(far_reader, writer, mbps))

    server = await asyncio.start_server(connect, "127.0.0.1", 0)
    return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


def watch(port: int, first: int, played: list[float]) -> None:
    """Plays as an unmodified player does, from one chunk on."""
    def entries(address: str) -> list[str]:
        with urllib.request.urlopen(address) as answer:
            return [urllib.parse.urljoin(answer.url, line) for line in answer.read().decode().split() if line[0] != "#"]

    chunks, next_chunk, runs_out = [], first, time.time()
    while not ended.is_set():
        try:
            chunks = chunks or entries(entries(f"http://127.0.0.1:{port}/titles/film/index.m3u8")[0])
            time.sleep(max(runs_out - 30 - time.time(), 0))
            urllib.request.urlopen(chunks[next_chunk], timeout=10).read()
            played[1] += max(time.time() - runs_out, 0) if next_chunk > first else 0
            played[0] += 4
            runs_out, next_chunk = max(runs_out, time.time()) + 4, next_chunk + 1
        except OSError:
            time.sleep(0.5)


async def start_bus(bus: int, ports: list[int], origin: str, played: list[float]) -> None:
    line = list(LINES)[bus % 2]

    def site() -> int:
        return LINES[line][int(time.time() / STAY_S + bus * 0.75) % len(LINES[line])]

    def join():
        at = site()
        return ports[at], lambda: radio_mbps[at] if site() == at else 0

    words = ["--gateway", await serve_link(join), "--vehicle", f"Bus {bus}", "--line", line]
    if MODE == "budget":
        words += ["--origin", await serve_link(lambda: (int(origin.split(":")[1]), lambda: 10))]
    else:  # With room for 15 s of film and no cellular, two bad radios in a row stall it.
        (work / f"bus{bus}.json").write_text(json.dumps({"chunk_bytes": 800_000, "tablet_gb": 0.003}))
        words += ["--physics", f"bus{bus}.json"]
    port = free_port()
    spawn(f"bus{bus}", PROGRAM, "tablet", "--bundle", "keys/bundle.pem", "--listen", f"127.0.0.1:{port}", "--spool", f"bus{bus}", *words)
    asyncio.get_running_loop().run_in_executor(None, watch, port, 5 * bus, played)


def start_prometheus(origin: str) -> str:
    deploy, address = Path(__file__).parent.parent / "deploy", f"127.0.0.1:{free_port()}"
    shutil.copy(deploy / "alerts.yml", work)
    shutil.copy(work / "keys/operator.pem", work / "prometheus.pem")
    (work / "prometheus.yml").write_text(re.sub(r"targets: .*", f'targets: ["{origin}"]', (deploy / "prometheus.yml").read_text()))
    spawn("prometheus", "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address={address}")
    return address


def break_radios(origin: str) -> bool:
    prometheus = start_prometheus(origin)
    spawn("console", PROGRAM, "console")
    time.sleep(90)
    print((work / "console.log").read_text(), "Before:", status()["state"]["text"], flush=True)
    radio_mbps[DEAD], radio_mbps[SLOW] = 0, SLOW_MBPS
    began, seen = time.time(), set()
    while time.time() < began + 180:
        found = {f"status: {radio['name']} is {radio['fault']}" for radio in status()["passengers"]["radios"]}
        alerts = json.load(urllib.request.urlopen(f"http://{prometheus}/api/v1/alerts"))["data"]["alerts"]
        found |= {"alert: " + alert["annotations"]["summary"] for alert in alerts if alert["state"] == "firing"}
        for news in sorted(found - seen):
            print(f"{time.time() - began:4.0f} s  {news}", flush=True)
        seen |= found
        time.sleep(1)
    return {news for news in seen if news.startswith("status")} == {f"status: Stop {DEAD} is quiet", f"status: Stop {SLOW} is slow"}


def follow_budget() -> bool:
    for minute in range(1, 8):
        time.sleep(60)
        now = status()
        print(f"minute {minute}: {now['cellular']}, five-minute load {now['passengers']['cellular_load']:.3f}", flush=True)
    return True


async def main() -> bool:
    origin, played = f"127.0.0.1:{free_port()}", [0.0, 0.0]
    os.environ["ROADSIDE_ORIGIN"] = origin
    logging.getLogger("asyncio").setLevel(logging.CRITICAL)  # It reports each connection that is open at the end.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(BUSES + 1))
    try:
        ports = start_street(origin)
        for bus in range(BUSES):
            await start_bus(bus, ports, origin, played)
        right = await (asyncio.to_thread(break_radios, origin) if MODE == "radios" else asyncio.to_thread(follow_budget))
        print(*(roadside(command) for command in ("status", "passengers", "aps")), sep="\n")
        ended.set()
        await asyncio.sleep(120 if MODE == "radios" else 0)  # Each tablet notices that its view has ended, and meets a sound radio.
        print(roadside("viewing"))
        print(f"The players themselves played {played[0]:.0f} s, and stalled for {played[1]:.0f} s.", flush=True)
        return right
    finally:
        ended.set()
        while children:
            children[-1].terminate()
            children.pop().wait()
        shutil.rmtree(work)


sys.exit(0 if asyncio.run(main()) else 1)
