"""Computes the "map" half of an analysis report with NetworkX 3.5 or later.

    reference.py generate > snapshot.json
    reference.py analyze snapshot.json [--source-count N] [--with-random] > networkx.json
"""

import argparse
import collections
import hashlib
import json
import random
import statistics
import sys
import time

import networkx as nx

TRIAL_COUNT = 20


def generate_snapshot():
    """Returns a graph with hubs, triangles, bridges, several components and an unknown peer."""
    generator = random.Random(1)
    graph = nx.powerlaw_cluster_graph(110, 3, 0.5, seed=1)
    graph.remove_edges_from(generator.sample(sorted(graph.edges), 110))
    graph = nx.disjoint_union_all([graph, nx.barbell_graph(5, 2), nx.empty_graph(1)])
    regions = ["europe", "europe", "europe", "asia", "asia", "africa"]
    peers = [{"id": f"p{node}", "region": generator.choice(regions), "status": "measured"} for node in graph]
    peers.append({"id": "silent", "region": "asia", "status": "unknown"})
    links = [
        {"a": f"p{a}", "b": f"p{b}", "delay_ms": {"estimate": round(generator.uniform(5, 200), 1)}}
        for a, b in graph.edges
    ]
    return {"peers": peers, "links": links}


def build_graph(snapshot):
    graph = nx.Graph()
    graph.add_weighted_edges_from((link["a"], link["b"], link["delay_ms"]["estimate"]) for link in snapshot["links"])
    for peer in snapshot["peers"]:
        if peer["status"] == "measured" or peer["id"] in graph:
            graph.add_node(peer["id"], region=peer["region"])
    return graph


def shuffle_peers(graph, trial):
    return sorted(graph, key=lambda peer: hashlib.sha256(f"0:{trial}:{peer}".encode()).digest())


def build_histogram(values):
    return [{"value": value, "peer_count": count} for value, count in sorted(collections.Counter(values).items())]


def compute_betweenness(graph, sources):
    class FixedSample(random.Random):
        def sample(self, population, k):
            return sources

    values = nx.betweenness_centrality(graph, k=len(sources), seed=FixedSample())
    top = [
        {"id": peer, "region": graph.nodes[peer]["region"], "degree": graph.degree[peer], "betweenness": values[peer]}
        for peer in sorted(values, key=lambda peer: (-values[peer], peer))[:10]
    ]
    return {"mean": statistics.fmean(values.values()), "max": max(values.values()), "top": top}


def compute_broadcast(graph, sources):
    times = {percent: [] for percent in (50, 90, 99, 100)}
    for source in sources:
        arrivals = sorted(nx.single_source_dijkstra_path_length(graph, source).values())
        for percent, values in times.items():
            values.append(arrivals[(len(arrivals) * percent + 99) // 100 - 1])
    return [
        {"reached_percent": percent, "mean_ms": statistics.fmean(values), "max_ms": max(values)}
        for percent, values in times.items()
    ]


def compute_largest_shares(graph, order):
    """Adds peers in reverse with union-find, as the Go code does, so that timings compare equal work."""
    components, present, largest_sizes = nx.utils.UnionFind(), set(), [0]
    for peer in reversed(order):
        present.add(peer)
        components.union(peer, *present.intersection(graph[peer]))
        largest_sizes.append(max(largest_sizes[-1], components.weights[components[peer]]))
    return [largest_sizes[len(order) - len(order) * percent // 100] / len(order) for percent in range(101)]


def compute_curve(graph, *orders):
    shares = [statistics.fmean(point) for point in zip(*(compute_largest_shares(graph, order) for order in orders))]
    return {"largest_component": shares, "robustness": statistics.fmean(shares)}


def remove_region(graph, region):
    remaining = graph.subgraph(peer for peer, name in graph.nodes("region") if name != region)
    largest_size = max(map(len, nx.connected_components(remaining)), default=0)
    return {
        "region": region,
        "peer_count": len(graph) - len(remaining),
        "largest_size": largest_size,
        "disconnected_peer_count": len(remaining) - largest_size,
    }


def compute_removal(graph, order):
    sizes = collections.Counter(region for _, region in graph.nodes("region"))
    regions = sorted(sizes, key=lambda region: (-sizes[region], region))
    return {
        "random": compute_curve(graph, *(shuffle_peers(graph, trial + 1) for trial in range(TRIAL_COUNT))),
        "by_degree": compute_curve(graph, sorted(order, key=lambda peer: -graph.degree[peer])),
        "by_region": compute_curve(graph, sorted(order, key=lambda peer: regions.index(graph.nodes[peer]["region"]))),
        "regions": [remove_region(graph, region) for region in regions],
    }


def compute_metrics(graph, source_count):
    order = shuffle_peers(graph, 0)
    degrees = [degree for _, degree in graph.degree]
    components = list(nx.connected_components(graph))
    largest = max(components, key=len)
    cores = build_histogram(nx.core_number(graph).values())
    return {
        "degrees": {
            "min": min(degrees),
            "median": statistics.median_low(degrees),
            "max": max(degrees),
            "mean": statistics.fmean(degrees),
            "histogram": build_histogram(degrees),
        },
        "components": {
            "count": len(components),
            "largest_size": len(largest),
            "isolated_peer_count": nx.number_of_isolates(graph),
        },
        "bridges": sorted(map(sorted, nx.bridges(graph))),
        "articulation_points": sorted(nx.articulation_points(graph)),
        "cores": {"max_core_number": cores[-1]["value"], "max_core_size": cores[-1]["peer_count"], "histogram": cores},
        "clustering": {
            "triangle_count": sum(nx.triangles(graph).values()) // 3,
            "average": nx.average_clustering(graph),
            "transitivity": nx.transitivity(graph),
        },
        # nx.degree_pearson_correlation_coefficient, without its dependency on SciPy.
        "assortativity": statistics.correlation(*zip(*nx.node_degree_xy(graph))),
        "betweenness": compute_betweenness(graph, order[:source_count]),
        "broadcast": compute_broadcast(graph, [peer for peer in order if peer in largest][:source_count]),
        "removal": compute_removal(graph, order),
    }


def rewire_graph(graph):
    rewired = nx.double_edge_swap(graph.copy(), nswap=10 * graph.size(), max_tries=1000 * graph.size(), seed=1)
    for (_, _, attributes), (_, _, delay) in zip(rewired.edges.data(), graph.edges.data("weight")):
        attributes["weight"] = delay
    return rewired


def analyze_snapshot(arguments):
    snapshot = json.load(arguments.snapshot)
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    graph = build_graph(snapshot)
    metrics = compute_metrics(graph, arguments.source_count)
    if arguments.with_random:
        compute_metrics(rewire_graph(graph), arguments.source_count)
    wall_seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    print(f"NetworkX {nx.__version__}: {wall_seconds:.1f} s, {cpu_seconds:.1f} s of CPU", file=sys.stderr)
    return metrics


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("generate")
    analyze = commands.add_parser("analyze")
    analyze.add_argument("snapshot", type=argparse.FileType())
    analyze.add_argument("--source-count", type=int, default=256)
    analyze.add_argument("--with-random", action="store_true", help="also analyze a random graph, for timing")
    arguments = parser.parse_args()
    print(json.dumps(generate_snapshot() if arguments.command == "generate" else analyze_snapshot(arguments)))


if __name__ == "__main__":
    main()
