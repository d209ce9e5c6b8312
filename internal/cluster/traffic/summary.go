package traffic

import (
	"cmp"
	"math"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// NodeReport is the latest report of a running node, or nil if it sends none.
type NodeReport struct {
	*wire.TrafficReport
	NodeName string
}

// Summarize adds up reports. Its lists have at most limit elements, and omit the tables that tableNames lacks.
func Summarize(reports []NodeReport, tableNames map[id.Table]string, limit int) *keelsonv1.GetTrafficResponse {
	response := &keelsonv1.GetTrafficResponse{RunningNodeCount: uint32(len(reports))}
	var bucketRates [len(Operations)][bucketCount]float64
	tablesByName := map[string]*keelsonv1.RequestRate{}
	for _, report := range reports {
		if report.TrafficReport == nil {
			continue
		}
		response.ReportingNodeCount++
		for operation, histogram := range report.Latencies[:min(len(report.Latencies), len(Operations))] {
			for bucket, count := range histogram.Counts {
				bucketRates[operation][min(bucket, bucketCount-1)] += float64(count) * float64(report.RatePerSample)
			}
		}
		for _, rate := range report.convertRates(report.Tables, tableNames) {
			if tablesByName[rate.Table] == nil {
				tablesByName[rate.Table] = &keelsonv1.RequestRate{Table: rate.Table}
				response.Tables = append(response.Tables, tablesByName[rate.Table])
			}
			tablesByName[rate.Table].RequestsPerSecond += rate.RequestsPerSecond
		}
		response.Partitions = append(response.Partitions, report.convertRates(report.Partitions, tableNames)...)
		response.Keys = append(response.Keys, report.convertRates(report.Keys, tableNames)...)
	}
	for _, rates := range []*[]*keelsonv1.RequestRate{&response.Tables, &response.Partitions, &response.Keys} {
		slices.SortStableFunc(*rates, func(a, b *keelsonv1.RequestRate) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
		*rates = (*rates)[:min(len(*rates), limit)]
	}
	for operation, name := range Operations {
		response.Operations = append(response.Operations, describeOperation(name, bucketRates[operation][:]))
	}
	return response
}

func (r NodeReport) convertRates(sampled []*wire.SampledRate, tableNames map[id.Table]string) (rates []*keelsonv1.RequestRate) {
	for _, rate := range sampled {
		partition := id.Partition(rate.Partition)
		if name, found := tableNames[partition.GetTable()]; found {
			rates = append(rates, &keelsonv1.RequestRate{
				Table: name, Partition: partition.GetIndex(), PartitionKey: rate.Key, Node: r.NodeName, RequestsPerSecond: float64(rate.RequestsPerSecond),
			})
		}
	}
	return rates
}

func describeOperation(name string, bucketRates []float64) *keelsonv1.OperationTraffic {
	totalRate := 0.0
	for _, rate := range bucketRates {
		totalRate += rate
	}
	findQuantile := func(fraction float64) float64 {
		sum := 0.0
		for bucket, rate := range bucketRates {
			if sum += rate; rate > 0 && sum >= fraction*totalRate {
				return firstBucketBound.Seconds() * math.Exp2(float64(bucket)/bucketsPerOctave)
			}
		}
		return 0
	}
	return &keelsonv1.OperationTraffic{Operation: name, RequestsPerSecond: totalRate, P50Seconds: findQuantile(0.5), P99Seconds: findQuantile(0.99)}
}
