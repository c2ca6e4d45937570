package sweep

// EstimateLikelyFalseLinks returns the expected false links of a map without withheld links at the estimated closure rate, not at its bound.
func (e *Engine) EstimateLikelyFalseLinks() (float64, error) {
	proved, err := e.collectProvedMap()
	if err != nil {
		return 0, err
	}
	return e.estimateLikelyFalseLinks(proved), nil
}
