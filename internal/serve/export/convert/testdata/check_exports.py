"""Load every export in the working directory and compare it with the JSON document."""

import functools
import io
import json
import subprocess
import sys

import networkx
import pandas

ATTRIBUTE_COLUMNS = {"attribute_country": "country", "attribute_status": "status", "attribute_país:2C:20:3C1:3E": "país, <1>"}

read_with_pandas = functools.partial(pandas.read_csv, keep_default_na=False)


def read_with_duckdb(path):
    command = ["duckdb", "-csv", "-nullvalue", "", "-c", f"FROM '{path}'"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    return read_with_pandas(io.BytesIO(output))


def read_tables(table):
    """Yield one table in each format that the reader named in sys.argv[1] supports."""
    stem = f"snapshot-1-{table}"
    read_csv = read_with_pandas
    if sys.argv[1] == "duckdb":
        read_csv = read_with_duckdb
        yield read_with_duckdb(f"{stem}.parquet")
    yield read_csv(f"{stem}.csv").replace("^'", "", regex=True)


def check_snapshot_columns(row, document):
    for name, value in document["window"].items():
        assert pandas.Timestamp(row[f"window_{name}"]) == pandas.Timestamp(value), row
    for name, value in (document["coverage"] | document["provenance"] | {"grade": document["quality"]["grade"]}).items():
        assert row[name] == value, row


def check_link_columns(row, link):
    assert [row["delay_ms"], row["delay_lower_ms"], row["delay_upper_ms"]] == list(link["delay_ms"].values()), row
    for prefix, proof in zip(["first", "last"], link["evidence"], strict=True):
        assert row[f"{prefix}_observation_id"] == proof["observation_id"], row
        for name in "released_at", "observed_at":
            assert pandas.Timestamp(row[f"{prefix}_{name}"]) == pandas.Timestamp(proof[name]), row


def check_peers(rows, document):
    for row, peer in zip(rows, [peer for peer in document["peers"] if "alias_of" not in peer], strict=True):
        attributes = {name: row[column] for column, name in ATTRIBUTE_COLUMNS.items() if row.get(column)}
        actual = {name: row[name] for name in ("id", "region", "status")}
        actual |= {"attributes": attributes, "aliases": json.loads(row.get("aliases") or "[]")}
        assert actual == {"attributes": {}, "aliases": []} | peer, row


def check_graphml(document):
    graph = networkx.read_graphml("snapshot-1.graphml")
    assert not graph.is_directed() and graph.number_of_edges() == len(document["links"])
    check_peers([{"id": node} | columns for node, columns in graph.nodes(data=True)], document)
    check_snapshot_columns(graph.graph, document)
    for link in document["links"]:
        check_link_columns(graph.edges[link["a"], link["b"]], link)


def check_tables(document):
    for frame in read_tables("links"):
        for row, link in zip(frame.to_dict("records"), document["links"], strict=True):
            assert (row["a"], row["b"]) == (link["a"], link["b"]), row
            check_link_columns(row, link)
            check_snapshot_columns(row, document)
    for frame in read_tables("peers"):
        check_peers(frame.to_dict("records"), document)
    for frame in read_tables("evidence"):
        assert list(frame["source"]) == [proof["source"] for link in document["links"] for proof in link["evidence"]]
    for frame in read_tables("undecided"):
        assert frame[["a", "b"]].values.tolist() == document["undecided_pairs"]


if __name__ == "__main__":
    with open("snapshot-1.json", encoding="utf-8") as file:
        expected = json.load(file)
    check_graphml(expected)
    check_tables(expected)
