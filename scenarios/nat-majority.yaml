# Three unreachable peers for each reachable one, all behind NAT.
name: nat-majority
network:
  peers: 20000
  links: 165000
  topology: {max_degree: 125}
  churn: {links_per_hour: 0.05, peers_per_hour: 0.1}
  unreachable_fraction: 0.75
  unreachable_outbound_links: 8
  peer_classes:
    - {share: 0.5, unreachable_only: true, channel_expiry: 0s}
