# A model of a public blockchain: high degree, hubs, slow links, hidden and silent peers, and peer churn.
name: mainnet
network:
  peers: 12000
  links: 240000
  topology: {model: power_law, exponent: 2.5, max_degree: 1000}
  delay: {spread: 0.5, jitter: 4ms, slow_link_fraction: 0.03, slow_link_max: 1s}
  churn: {links_per_hour: 0.05, peers_per_hour: 0.05}
  unreachable_fraction: 0.25
  silent_fraction: 0.01
