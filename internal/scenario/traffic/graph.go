package traffic

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/minheap"
	"velmora.example/roadside.git/internal/scenario"
)

const noRoad = -1

// Graph is a road map that can be routed on.
type Graph struct {
	// Points has the place of each junction.
	Points []geo.Point

	roads    []scenario.Road
	outgoing [][]int32 // for each junction, the roads that leave it
	incoming [][]int32
}

// NewGraph lays the roads out on a plane.
func NewGraph(plane geo.Plane, nodes []scenario.Node, roads []scenario.Road) *Graph {
	g := &Graph{roads: roads, outgoing: make([][]int32, len(nodes)), incoming: make([][]int32, len(nodes))}
	for _, node := range nodes {
		g.Points = append(g.Points, plane.Point(node.Lon, node.Lat))
	}
	for i, road := range roads {
		g.outgoing[road.From] = append(g.outgoing[road.From], int32(i))
		g.incoming[road.To] = append(g.incoming[road.To], int32(i))
	}
	return g
}

// Core lists, in order, the junctions of the largest part of the map in which each can be reached from every other.
func (g *Graph) Core() (core []int32) {
	// Kosaraju's algorithm: search backward from each junction, latest finished first.
	taken := make([]bool, len(g.Points))
	for _, start := range slices.Backward(g.finishOrder()) {
		if taken[start] {
			continue
		}
		taken[start] = true
		part := []int32{start}
		for i := 0; i < len(part); i++ {
			for _, road := range g.incoming[part[i]] {
				if from := g.roads[road].From; !taken[from] {
					taken[from], part = true, append(part, from)
				}
			}
		}
		if len(part) > len(core) {
			core = part
		}
	}
	slices.Sort(core)
	return core
}

// finishOrder lists the junctions in the order in which a depth-first search is done with them.
func (g *Graph) finishOrder() (order []int32) {
	tried := make([]int, len(g.Points))
	seen := make([]bool, len(g.Points))
	for start := range g.Points {
		if seen[start] {
			continue
		}
		seen[start] = true
		for stack := []int32{int32(start)}; len(stack) > 0; {
			node := stack[len(stack)-1]
			if tried[node] == len(g.outgoing[node]) {
				order, stack = append(order, node), stack[:len(stack)-1]
				continue
			}
			if to := g.roads[g.outgoing[node][tried[node]]].To; !seen[to] {
				seen[to], stack = true, append(stack, to)
			}
			tried[node]++
		}
	}
	return order
}

// Route gives the points along the quickest way between two junctions, or nil if there is none
// that takes less than the given time.
func (g *Graph) Route(from, to int32, withinS float64) []geo.Point {
	signs := map[int32]int32{}
	g.searchBack(to, g.seconds, func(node, road int32, seconds float64) bool {
		if seconds > withinS {
			return false
		}
		signs[node] = road
		return node != from
	})
	if _, found := signs[from]; !found {
		return nil
	}
	points := []geo.Point{g.Points[from]}
	for node := from; node != to; {
		node = g.roads[signs[node]].To
		points = append(points, g.Points[node])
	}
	return points
}

// signposts gives, for each junction, the road to take for the cheapest way to a destination.
func (g *Graph) signposts(to int32, cost func(road int32) float64) []int32 {
	signs := slices.Repeat([]int32{noRoad}, len(g.Points))
	g.searchBack(to, cost, func(node, road int32, _ float64) bool {
		signs[node] = road
		return true
	})
	return signs
}

// searchBack is Dijkstra's algorithm toward a destination. It reports each junction, nearest first,
// with its first road and its cost, until reached returns false.
func (g *Graph) searchBack(to int32, cost func(road int32) float64, reached func(node, road int32, cost float64) bool) {
	best := slices.Repeat([]float32{math.MaxFloat32}, len(g.Points))
	best[to] = 0
	type step struct{ node, road int32 }
	var queue minheap.Queue[step]
	for queue.Push(0, step{to, noRoad}); queue.Len() > 0; {
		sofar, at := queue.Pop()
		if float32(sofar) > best[at.node] {
			continue
		}
		if !reached(at.node, at.road, sofar) {
			return
		}
		for _, road := range g.incoming[at.node] {
			from := g.roads[road].From
			if total := float32(sofar) + float32(cost(road)); total < best[from] {
				best[from] = total
				queue.Push(float64(total), step{from, road})
			}
		}
	}
}

func (g *Graph) seconds(road int32) float64 {
	return g.roads[road].LengthM * 3.6 / g.roads[road].SpeedKmh
}
