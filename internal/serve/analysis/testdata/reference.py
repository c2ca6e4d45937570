"""Computes the metrics of a map, a what-if for each region and the sizes of minimum cuts with NetworkX.

    reference.py generate > snapshot.json
    reference.py analyze snapshot.json [--source-count N] > networkx.json
"""

import argparse
import collections
import hashlib
import itertools
import json
import random
import statistics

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
    links = []
    for a, b in graph.edges:
        delays = sorted(round(generator.uniform(5, 200), 1) for _ in range(3))
        links.append({"a": f"p{a}", "b": f"p{b}", "delay_ms": dict(zip(["lower", "estimate", "upper"], delays))})
    return {"peers": peers, "links": links}


def build_graph(snapshot):
    graph = nx.Graph()
    graph.add_edges_from((link["a"], link["b"], link["delay_ms"]) for link in snapshot["links"])
    for peer in snapshot["peers"]:
        if peer["status"] == "measured" or peer["id"] in graph:
            graph.add_node(peer["id"], region=peer["region"])
    return graph


def shuffle_peers(graph, trial):
    return sorted(graph, key=lambda peer: hashlib.sha256(f"0:{trial}:{peer}".encode()).digest())


def build_histogram(values):
    return [{"value": value, "peer_count": count} for value, count in sorted(collections.Counter(values).items())]


def compute_centrality(graph):
    betweenness, closeness, core_numbers = nx.betweenness_centrality(graph), nx.closeness_centrality(graph), nx.core_number(graph)
    return [
        {
            "id": peer,
            "region": graph.nodes[peer]["region"],
            "degree": graph.degree[peer],
            "betweenness": betweenness[peer],
            "closeness": closeness[peer],
            "eccentricity": max(nx.shortest_path_length(graph, peer).values()),
            "core_number": core_numbers[peer],
        }
        for peer in sorted(graph, key=lambda peer: (-betweenness[peer], peer))
    ]


def summarize_betweenness(centrality):
    values = [peer["betweenness"] for peer in centrality]
    return {"mean": statistics.fmean(values), "max": max(values), "top": centrality[:10], "exact": True, "source_count": len(values)}


def compute_distances(graph):
    largest = graph.subgraph(max(nx.connected_components(graph), key=len)).copy()
    return {"exact": True, "diameter": nx.diameter(largest), "radius": nx.radius(largest), "mean_hop_count": nx.average_shortest_path_length(largest)}


def compute_broadcast(graph, sources):
    rows = [{"reached_percent": percent} for percent in (50, 90, 99, 100)]
    for weight, suffix in {"estimate": "_ms", "lower": "_lower_ms", "upper": "_upper_ms"}.items():
        arrivals = [sorted(nx.shortest_path_length(graph, source, weight=weight).values()) for source in sources]
        for row in rows:
            values = [times[(len(times) * row["reached_percent"] + 99) // 100 - 1] for times in arrivals]
            row["mean" + suffix], row["max" + suffix] = statistics.fmean(values), max(values)
            row["component_size"], row["peer_count"] = len(arrivals[0]), len(graph)
            reached_count = (len(graph) * row["reached_percent"] + 99) // 100
            if reached_count <= len(arrivals[0]):
                row.setdefault("all_peers_mean_ms", {})[weight] = statistics.fmean(times[reached_count - 1] for times in arrivals)
    return rows


def compute_connectivity(graph, source_count):
    components = list(nx.connected_components(graph))
    largest = max(components, key=len)
    sources = [peer for peer in shuffle_peers(graph, 0) if peer in largest][:source_count]
    return {
        "components": {
            "count": len(components),
            "largest_size": len(largest),
            "isolated_peer_count": nx.number_of_isolates(graph),
        },
        "broadcast": compute_broadcast(graph, sources),
    }


def compute_largest_shares(graph, order):
    """Adds peers in reverse with union-find."""
    components, present, largest_sizes = nx.utils.UnionFind(), set(), [0]
    for peer in reversed(order):
        present.add(peer)
        components.union(peer, *present.intersection(graph[peer]))
        largest_sizes.append(max(largest_sizes[-1], components.weights[components[peer]]))
    return [largest_sizes[len(order) - len(order) * percent // 100] / len(order) for percent in range(101)]


def compute_curve(graph, *orders):
    shares = [statistics.fmean(point) for point in zip(*(compute_largest_shares(graph, order) for order in orders))]
    return {"largest_component": shares, "robustness": statistics.fmean(shares)}


def select_other_regions(graph, region):
    return graph.subgraph(peer for peer, name in graph.nodes("region") if name != region).copy()


def list_disconnected_peers(graph, remaining):
    peers = []
    for component in nx.connected_components(graph):
        parts = sorted(nx.connected_components(remaining.subgraph(component)), key=lambda part: (-len(part), min(part)))
        peers.extend(itertools.chain(*parts[1:]))
    return sorted(peers)


def remove_region(graph, region):
    remaining = select_other_regions(graph, region)
    largest_size = max(map(len, nx.connected_components(remaining)), default=0)
    return {
        "region": region,
        "peer_count": len(graph) - len(remaining),
        "largest_size": largest_size,
        "disconnected_peer_count": len(list_disconnected_peers(graph, remaining)),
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


def compute_metrics(graph, centrality, source_count):
    order = shuffle_peers(graph, 0)
    degrees = [degree for _, degree in graph.degree]
    cores = build_histogram(nx.core_number(graph).values())
    return {
        "degrees": {
            "min": min(degrees),
            "median": statistics.median_low(degrees),
            "max": max(degrees),
            "mean": statistics.fmean(degrees),
            "histogram": build_histogram(degrees),
        },
        **compute_connectivity(graph, source_count),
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
        "betweenness": summarize_betweenness(centrality),
        "distances": compute_distances(graph),
        "removal": compute_removal(graph, order),
    }


def compute_what_if(graph, region, source_count):
    remaining = select_other_regions(graph, region)
    return {
        "removed_peer_count": len(graph) - len(remaining),
        "disconnected_peers": list_disconnected_peers(graph, remaining),
        "after": compute_connectivity(remaining, source_count),
    }


def compute_cut_sizes(graph, first, second):
    """Contracts the groups to the nodes 0 and 1. The peer count is None if they are adjacent."""
    contracted = nx.MultiGraph(graph)
    contracted = nx.relabel_nodes(contracted, dict.fromkeys(first, 0) | dict.fromkeys(second, 1))
    network = nx.Graph(contracted)
    network.remove_edges_from([(0, 0), (1, 1)])
    nx.set_edge_attributes(network, {ends: contracted.number_of_edges(*ends) for ends in network.edges}, "capacity")
    peer_count = None if network.has_edge(0, 1) else nx.node_connectivity(network, 0, 1)
    return {"from": first, "to": second, "link_count": nx.minimum_cut_value(network, 0, 1), "peer_count": peer_count}


def analyze_snapshot(arguments):
    graph, generator = build_graph(json.load(arguments.snapshot)), random.Random(1)
    regions = sorted({region for _, region in graph.nodes("region")})
    samples = [generator.sample(sorted(graph), size) for size in [2, 4, 8, 16] * 6]
    centrality = compute_centrality(graph)
    return {
        "map": compute_metrics(graph, centrality, arguments.source_count),
        "centrality": centrality,
        "louvain_modularity": nx.community.modularity(graph, nx.community.louvain_communities(graph, weight=None, seed=1), weight=None),
        "what_if": {region: compute_what_if(graph, region, arguments.source_count) for region in regions},
        "cuts": [compute_cut_sizes(graph, sample[::2], sample[1::2]) for sample in samples],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("generate")
    analyze = commands.add_parser("analyze")
    analyze.add_argument("snapshot", type=argparse.FileType())
    analyze.add_argument("--source-count", type=int, default=256)
    arguments = parser.parse_args()
    print(json.dumps(generate_snapshot() if arguments.command == "generate" else analyze_snapshot(arguments)))


if __name__ == "__main__":
    main()
