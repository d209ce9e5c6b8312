package compare

// The figures that a goal refers to.
var (
	figureReadLatency  = Figure{Name: "one client, read p50", Unit: "ms"}
	figureWriteLatency = Figure{Name: "one client, write p50", Unit: "ms"}
	figureCrashStall   = Figure{Name: "write stall after SIGKILL", Unit: "ms"}
	figurePauseStall   = Figure{Name: "write stall after SIGSTOP", Unit: "ms"}
	figureIdleCPU      = Figure{Name: "idle, CPU of a node", Unit: "cores"}
	figureIdleMemory   = Figure{Name: "idle, memory of a node", Unit: "MiB"}
	figureStepLatency  = Figure{Name: "one caller, step p50", Unit: "ms"}
)

const curveWorkflowHTTP = "workflow over HTTP"

func getPeakFigure(name string) Figure {
	return Figure{Name: name + ", peak", Unit: "ops/s", HigherIsBetter: true}
}

func getBoundedPeakFigure(name string) Figure {
	return Figure{Name: name + ", peak with p99 <= 20 ms", Unit: "ops/s", HigherIsBetter: true}
}

// goal requires Keelson's figure to be factor times better than the peer's peerFigure.
type goal struct {
	figure, peerFigure Figure
	peer               string
	factor             float64
}

var goals = []goal{
	{getPeakFigure("kv"), getPeakFigure("kv"), systemDragonboat, 5},
	// The latency bound applies only to Keelson.
	{getBoundedPeakFigure("kv"), getPeakFigure("kv"), systemEtcd, 8},
	{getPeakFigure("kv-write"), getPeakFigure("kv-write"), systemDragonboat, 5},
	{figureReadLatency, figureReadLatency, systemDragonboat, 2},
	{figureReadLatency, figureReadLatency, systemEtcd, 2},
	{figureWriteLatency, figureWriteLatency, systemDragonboat, 2},
	{figureWriteLatency, figureWriteLatency, systemEtcd, 2},
	{figureCrashStall, figureCrashStall, systemEtcd, 10},
	{figurePauseStall, figurePauseStall, systemEtcd, 2},
	{figureIdleCPU, figureIdleCPU, systemDragonboat, 30},
	{figureIdleMemory, figureIdleMemory, systemDragonboat, 30},
	{getPeakFigure("workflow"), getPeakFigure("workflow"), systemRestate, 30},
	{getPeakFigure(curveWorkflowHTTP), getPeakFigure("workflow"), systemRestate, 5},
	{figureStepLatency, figureStepLatency, systemRestate, 7},
}
