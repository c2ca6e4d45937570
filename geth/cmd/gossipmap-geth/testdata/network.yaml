# The network of the tests, which override its size. With fewer links, delay coverage falls below 95% by chance.
name: go-ethereum
network:
  peers: 24
  links: 120
  topology: {model: power_law, exponent: 2.5, max_degree: 18}
  delay: {slow_link_fraction: 0.1, slow_link_max: 800ms}
  churn: {links_per_hour: 0}
mapper:
  probers: 4
