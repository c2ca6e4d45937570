package harness

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/sweeplog"
	"gossipmap/snapshot"
)

// Serve starts coordinators with the maps of the finished Run or simulation in outputPath, passes
// their URLs to handleReady, and blocks until ctx ends. It starts no network or prober.
func Serve(ctx context.Context, outputPath string, launch cluster.Launch, handleReady func(apiURLs []string)) error {
	_, err := os.Stat(filepath.Join(outputPath, sweeplog.FileName))
	if err == nil {
		return serveSimulation(ctx, outputPath, launch, handleReady)
	}
	output, err := lockOutputDirectory(outputPath, 0)
	if err != nil {
		return err
	}
	defer output.Close()
	if disks, _ := os.ReadDir(output.getPath(stateDirectory)); len(disks) == 0 {
		return fmt.Errorf("%s holds no coordinator disks; only gossiplab run and demo write them", output.getPath(stateDirectory))
	}
	loaded, err := scenario.Load(output.getPath(scenarioFile))
	if err != nil {
		return err
	}
	return serveDisks(ctx, output.buildClusterConfig(loaded, launch), handleReady)
}

// serveSimulation serves from one coordinator with a temporary disk.
func serveSimulation(ctx context.Context, outputPath string, launch cluster.Launch, handleReady func(apiURLs []string)) error {
	temporaryPath, err := os.MkdirTemp("", "gossiplab-serve-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryPath)
	output := outputDirectory{path: outputPath}
	source := sweeplog.Import{Path: output.getPath(sweeplog.FileName), ReadSnapshot: func(number uint64) (*snapshot.Snapshot, error) {
		document, err := os.ReadFile(output.getSnapshotPath(number))
		if err != nil {
			return nil, err
		}
		return snapshot.Decode(document)
	}}
	name := cluster.GetCoordinatorName(0)
	err = source.CreateStore(ctx, name, filepath.Join(temporaryPath, name))
	if err != nil {
		return err
	}
	config := scenario.NewDefault()
	config.Mapper.Coordinators = 1
	return serveDisks(ctx, cluster.Config{Launch: launch, Scenario: config, LogDirectory: temporaryPath, StateDirectory: temporaryPath}, handleReady)
}

func serveDisks(ctx context.Context, config cluster.Config, handleReady func(apiURLs []string)) error {
	local, clusterContext, err := cluster.New(ctx, config)
	if err != nil {
		return err
	}
	defer local.Stop()
	if err := local.StartCoordinators(); err != nil {
		return err
	}
	session, err := measure.NewSession(client.Config{URLs: local.APIURLs})
	if err != nil {
		return err
	}
	defer session.Close()
	if err = session.WaitForCoordinators(clusterContext); err == nil {
		handleReady(local.APIURLs)
		<-clusterContext.Done()
	}
	if ctx.Err() != nil {
		return nil
	}
	return cmp.Or(context.Cause(clusterContext), err)
}
