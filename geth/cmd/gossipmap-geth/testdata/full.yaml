# The network of `make test-geth`.
name: go-ethereum
network:
  peers: 100
  links: 600
  topology: {model: power_law, exponent: 2.5, max_degree: 50}
  delay: {slow_link_fraction: 0.1, slow_link_max: 800ms}
  churn: {links_per_hour: 0}
mapper:
  probers: 6
  max_link_delay: 5s  # an announced marker crosses its link 3 times and waits in queues
