"""The pools' test's shop for psycopg_pool. See pools_test.go."""

import itertools
import sys
import threading
import time

import psycopg
from psycopg_pool import ConnectionPool

BUYERS, PAUSE = 8, 0.025


def check_out(pool: ConnectionPool, buyer: str, n: int) -> bool:
    try:
        with pool.connection() as db:
            if db.execute("INSERT INTO orders VALUES (%s, %s) ON CONFLICT DO NOTHING", (buyer, n)).rowcount == 1:
                db.execute("INSERT INTO charges VALUES (%s, %s)", (buyer, n))
    except psycopg.Error:
        return False
    return True


def buy(pool: ConnectionPool, buyer: str, closed: threading.Event) -> None:
    for n in itertools.count():
        start, failures = time.monotonic(), 0
        while not check_out(pool, buyer, n):
            failures += 1
            time.sleep(PAUSE)
        sys.stdout.write(f"{buyer} {n} {(time.monotonic() - start) * 1000:.0f} {failures}\n")
        sys.stdout.flush()
        if closed.wait(PAUSE):
            return


def main(shop: str, url: str) -> None:
    closed = threading.Event()
    with ConnectionPool(url) as pool:
        buyers = [threading.Thread(target=buy, args=(pool, f"{shop}-{i}", closed)) for i in range(BUYERS)]
        for buyer in buyers:
            buyer.start()
        sys.stdin.read()
        closed.set()
        for buyer in buyers:
            buyer.join()


if __name__ == "__main__":
    main(*sys.argv[1:])
